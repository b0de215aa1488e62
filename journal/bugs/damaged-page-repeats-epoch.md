# A damaged page repeats its epoch (open)

- **Found by** the independent test of the PHC fixes: `verify-phc/damaged_page_repeats_epoch`.
- **Symptom.** After one wrong bit in the forecast under a stopped daemon, time goes back 37 s, free-running, in the same epoch 0.
- **Cause.** The epoch continues only from an intact page.
- **Fix.** Not attempted.
- **Test.** None.
