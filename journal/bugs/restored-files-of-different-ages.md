# A start combined files of different ages

- **Found by** sweeps: `--seed 260015` index 788, and one that draws more operations.
- **Symptom.** A false bound after a restore of the page, alone or with its checkpoint file.
- **Cause.** A restored checkpoint file rolled the revocation count back, so the next revocation repeated a value. A restored page measured PHC jumps from its own time, and that distance widened a newer checkpoint.
- **Fix.** A start takes the later count and the tighter limits of the state file. It uses no checkpoint that is over 2 s newer than the page.
- **Test.** `RestoredPageAndCheckpointRepeatNoCount`, `controls/restored-checkpoint-repeats-count` and `controls/restored-page-hides-reset`.
- **Cost.** A page that is restored alone gives no holdover.
