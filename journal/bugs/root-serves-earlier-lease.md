# A relay's earlier lease travelled under another grandmaster's identity

- **Found by** the sweep, `--seed 260012` index 8900.
- **Symptom.** `traceability`: a client was locked for 70 ms to a grandmaster in holdover.
- **Cause.** The relay left its receiver and returned within 1.75 s. It served the rest of its old lease, while it still announced the grandmaster of its page.
- **Fix.** A node that becomes the root starts without a lease, and serves none until it has issued one.
- **Test.** `regressions/root-returns-within-its-lease`.
- **Cost.** Its clients lock up to 0.25 s later.
