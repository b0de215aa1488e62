# `replay` computed round trips without the client's frequency offset

- **Found by** the independent test of feeders and `replay`: `field/replay_client_frequency_offset`.
- **Symptom.** At 1 Hz and 10 ppm, a short link was rejected for a negative round trip, or had five times its true one.
- **Cause.** The median subtracted an interval of the client's clock from one of the parent's.
- **Fix.** The client's interval is scaled by the median frequency offset. The bounds and suggestions never used this value.
- **Test.** `test_median_round_trip_is_independent_of_the_frequency_offset`.
- **Cost.** One more pass over the recording.
