# An application's own bus error looped forever

- **Found by** the independent test of clients and outputs: `clients/foreign_sigbus_hangs_application`.
- **Symptom.** After `synctree_open`, a one-shot crash handler ran without end.
- **Cause.** The library called the previous handler as a plain function, without its flags and mask.
- **Fix.** It applies `SA_RESETHAND`, `SA_NODEFER` and the mask. An ignored SIGBUS from `kill` no longer removes the
  library's handler.
- **Test.** `test_one_shot_handler_of_the_application_runs_once`.
- **Cost.** None.
