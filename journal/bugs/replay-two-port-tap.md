# `replay` could not read a capture of a two-port tap

- **Found by** the independent test of feeders and `replay`: `field/replay_two_port_tap`.
- **Symptom.** A valid capture was rejected, or silently lost exchanges.
- **Cause.** Frames were matched in file order, but dumpcap writes each interface's frames in batches.
- **Fix.** The PTP frames are sorted by time first.
- **Test.** `test_frames_of_a_capture_may_have_any_order`.
- **Cost.** The PTP frames are held in memory: 320 MB instead of 90 MB for a capture of 150 MB.
