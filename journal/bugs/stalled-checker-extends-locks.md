# A stalled checker reports locks that had ended (only in void runs)

- **Found by** a live chain-9 run on a machine that stalled for up to 20 s. It was void, with two `traceability` violations of 0.195 and 0.387 s.
- **Cause.** A page keeps its last 15 records. Once the checker has missed some, it keeps the last status that it saw until the next record that it has. It also logs no expiry before a failed read.
  If it last saw a broken edge above a node that was still within its lease, that node seems to stay locked.
- **Evidence.** That run missed 216 updates. relay-6 logged holdover at 2697.0 s, and the checker has it locked until 2699.59 s. relay-3's lock ends at a failed read, and not at an expiry; its stalled daemon logged nothing then.
- **Reproduction** (`run`, chain-9 without bursts). Send SIGSTOP to relay-1 and relays 3 to 8, and 0.6 to 1.3 s later to `synctree-lab`. Resume the lower relays after 0.2 s, relay-1 after 5 s more, and the lab 1 s later.
  Three such stalls give 24 violations, and 22 with 0.7.0. The logs show holdover 3.4 s before the checker does. The same stalls with a running checker give none.
- **Not changed.** One missed update makes a run void, and a void run's violations may be the host's.

## Pauses of every node

No run has a `traceability` or `bound` violation.

| Mode | Pauses | Result |
|---|---|---|
| `run`, both releases | All daemons for 1.5, 3, 6 and 20 s, with and without the lab | Only late re-locks: 3 in each, and 3 or 4 in 0.7.0 |
| `simulate`, chain-9, ten seeds | The same, staggered by up to 0.3 s. Four seeds add 60 s of random pauses | No violation. `max_relock_s` is at most 0.44 s, and 14.6 s in 0.7.0, which has one late re-lock |

## The late re-locks

The checker knows only scheduled pauses. It takes a stalled node for a working path, and a re-lock ends only with 10 s of continuous lock. So stalls that recur within 10 s form one late re-lock.
In the three void runs, most start at about 1,017 s and end at about 1,075 s. In that span, the logs of seed 3 show repeated holdovers, each followed by a lock.
0.7.0 ran beside them, and had none. It surveys one hop after another, so its relay-8 and radio first locked only at 1,081 to 1,254 s, and had no lock to lose. This release's had locked by 186 s.
Its checkers also stalled for only 2 to 21 s in total, against 26 to 37 s. Why the machine stalled them less is not known.

Some of those holdovers were logged as `bound_over_budget` with a bound of 2.4 µs. By reading, a lease that ends between a decision and its activation leaves a record without `lock_expiry`, for which `get_reason` names the bound. That is not confirmed.
