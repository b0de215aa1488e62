# Grants to standard clients

## The problem

First grants of 10 s limited a forged request to 10 s of traffic. But ptp4l renews only at a query, up to 16 s
apart, so those grants lapsed. G.8275.2 has a least duration of 60 s and a default of 300 s (from memory).

## Options

| Option | Verdict |
|---|---|
| Grant 1,000 s at once | One forged packet causes 264,000. Not built |
| Stop Sync after 10 s without Delay_Req | Breaks one-way clients, and ptpd sends Delay_Req only after a Sync. Not built |
| One budget for all silent clients | A flood would take the service of real one-way clients. Not built |
| Grant 300 s, and slow Sync to 1 Hz while a Delay_Resp grant is unused; 60 s for one-way Sync | Ships. At the highest rates, one forged packet causes 5,500, or 17,800 one-way; it was 2,640 |

The idle rule also replaces the one that ended abandoned grants during a drain.

## A second cause

With long grants, ptp4l 3.1.1 still lost its server once at `logQueryInterval 3` (`run`). It sends Delay_Req
from the moment it selects a parent, and asks for the grant at its next query. After 4 s of that, the server paused
Announce to free what it took for a stuck client.

A timeout of 17 s avoided that, and a guess from the version and sequenceId did so
for a first parent. But no pause frees ptp4l 3.1
below two relays of one grandmaster: when the preferred relay's Announce returns, it changes parent and again requests
nothing. With 17 s, it had Sync for 4 s of 48, and 3 of 4 further runs lacked service (`run`). The server now takes
ungranted Delay_Req as a request, so the two cases need not be told apart.

## A new server identity

Answering requests for the old identity is not enough: by its source, ptp4l 3.1 stores the identity only from the
first grant after a CANCEL or denial. With a CANCEL before the grant, it resumes after a stop and after a crash
(`run`); with 0.4.0 it did not within 60 s.
