# Suggesting a declaration from a recording

## Problem

An operator must declare `min_round_trip_ns` or `floor_window_s`, and had no way to measure either before deploying.

## Options

| Suggestion | Option | Outcome |
|---|---|---|
| Round trip | The lowest one seen | False whenever no exchange was unqueued: 128 ns too high on 6,400 exchanges with 1.5 µs of jitter |
| Round trip | One `FloorSurvey` whose window is the whole recording | Chosen. It adds no statistics of its own |
| Window | The shortest with which the survey is never refuted | Not built. At 16 Hz a survey takes 100 s whatever its window, so a queue of 80 s would pass with 10 s and then mislead a node at 64 Hz |
| Window | Count blocks of 16 exchanges within three times the spread of the lowest 5% | A queue for over 95% of the recording becomes part of that spread, so every block counts as free |
| Window | The same, limited to ten times the median change between blocks | Chosen. Such a recording gets no window |

## Check

60 generated links of each kind, 600 s at 16 Hz. No suggestion was false and no replay had a contradiction.

| Link | Suggested round trip below the true one: median, worst (ns) |
|---|---|
| Exponential jitter, up to 10 µs more | 1,105; 3,315 |
| Gamma jitter of shape 3 on top of exponential | 975; 3,665 |
| Random waits for a 1 ms slot | 1,203; 1,549 |
| A constant queue of 5 to 100 s | 583; 794 |
| A queue of 0 to 2 ms for 5 to 100 s | 595; 752 |

One timestamp that is 20 µs early lowers the suggested round trip from 99 to under 20 µs. Dropping the lowest exchange would mend that, but is false where only one exchange was unqueued, so it stays.
