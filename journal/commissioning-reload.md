# Commissioning by reload

## Problem

Any changed path limit replaced the parent's session and link. Commissioning changes every parent of a
node at once, so the node lost its lock within 2 s (`tests/node/commissioning_test.cpp`).

## Options

| Option | Result |
|---|---|
| Reload one parent at a time | Not built: a node with one parent still loses lock |
| Keep the session, restart the link | Not built: during a queue, the new link is as wide as the queue |
| Relabel the surveyed set as proven | Wrong: it rests on a higher floor than the declared one |
| Keep both sets, and drop the surveyed one once the proven one is as narrow | Chosen. It keeps the lock through a reload at the start of a 15 s queue |

It applies only if the old declared constraints follow from the new ones. An operator who lowers
`min_round_trip_ns` says that they may have been false, so that link still restarts.

## A wrong guess

Proven links were expected to give a proven node. In a live tree of 82 nodes (`run`), 8 relays with only
proven sources were still surveyed 100 s after the reload. A standby narrowed their checkpoints, and each
checkpoint passed its assurance on to the next. The bank now also intersects the sources without the
checkpoint, and takes that set if it is as narrow. The tree was proven after 56 s instead of 142 s.
