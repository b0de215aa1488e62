# Fuzzing

## Problem

Any host can send a packet to the decoder, which runs before the signature check. Decoded values
then reach integer time arithmetic in the estimator and the clock.

## Harnesses

Random packets reach little of a node, because a reply must match an outstanding request. The `node`
harness instead runs a grandmaster, a relay and a radio for up to 8 s of virtual time, and its input
is a list of edits to their packets. It runs about 30 inputs a second, against 100,000 for `packet`,
but covers about 3,500 edges, against 640 (`run`, libFuzzer 14 with ASan and UBSan, one core).

## Findings

| Harness | Finding |
|---|---|
| `packet`, within 10 s | A MANAGEMENT_ERROR_STATUS TLV without its reserved field decoded. The round trip found it, because the encoding was longer than the input. No memory error. Fixed |
| `node`, after 5,100 inputs | A step of 1,474 ns. The fault was in the harness, which read a new clock record before its activation time. It now uses the record in force, with the same limit |
| `packet` on 0.2.0, after 160 million inputs | The encoder threw. The fault was in the harness: a status item of 0.1.0 is encoded 4 bytes longer, and the buffer had the input's size. It now allows those bytes for such an item alone. The daemon never encodes a received message |

## Long runs

`tests/fuzz/run.sh 3600 NAME` on version 0.1.0 found no failure:

| Harness | Inputs in one hour |
|---|---|
| `packet` | 471,995,228 |
| `state_file` | 46,968,340 |
| `sa_file` | 26,039,678 |
| `node` | 186,126 |

During the work on 0.2.0, `node` ran 56,838 more inputs from that corpus in 20 minutes, without a
failure.

The decoder and the state file parser changed later, so each harness had another core-hour from its
corpus, with new seeds (`run`, 4 vCPUs). The only failure was the harness fault above, and `packet`
started again after it.

| Harness | Code | Duration | Inputs |
|---|---|---|---|
| `packet` | b00efc7 | 40, 15 and 5 minutes | 451,874,915 |
| `state_file` | b00efc7; f3b0cf8, which has two fields fewer | 45; 15 minutes | 47,400,309 |
| `sa_file` | 0.2.0; the parser is unchanged since | 60 minutes | 37,181,410 |
| `node` | 0.2.0 | 60 minutes | 133,790 |
| `node` | f3b0cf8, on another machine | 7 minutes | 15,243 |
