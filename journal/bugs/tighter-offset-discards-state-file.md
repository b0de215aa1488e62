# A tighter `max_offset_ppb` discarded the state file

- **Found by** a review of the code.
- **Symptom.** A start logged `state_file_ignored`, and lost the refusals, surveys and calibrations of that file.
- **Cause.** A stored frequency beyond the present limits counted as damage.
- **Fix.** Only the frequency is discarded, in the daemon and the simulator alike.
- **Test.** `TighterOscillatorLimitDiscardsOnlyTheFrequency`.
- **Cost.** None.
