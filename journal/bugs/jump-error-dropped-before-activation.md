# The error of a cleared adjustment left the bound 15 ms early

- **Found by** the independent test against outside systems: `specs/i40e_jump_error_dropped`.
- **Symptom.** After 6 of 160 link changes on i40e, locked reads were up to 3.75 µs beyond their bound, and 36 µs
  after a pause.
- **Cause.** The adjustment log dropped the jump error once a record with it was committed. Readers use the previous
  record until the activation.
- **Fix.** The log keeps the error until that record is active.
- **Test.** `JumpErrorStaysUntilTheRecordThatCoversItIsActive`.
- **Cost.** None.
