# Committing differences of large state values

## Problem
In `deploy-production`, each event changes one number in a state of up to 64 KiB. The disk took 13 times the size of all states and the loopback 8 times
([the profile](where-the-time-goes.md)). A value over 2 KiB was sent by the worker, logged three times, read once more to learn its old size, sent to the followers
in a change set, and written to three stores, which then compacted it.

## Who computes the difference
| Option | For | Against |
|---|---|---|
| The worker, as an optional capability. The [withdrawn work](withdrawn-features.md) did this | The value does not travel back | The leader cannot check that the result is JSON. Each SDK needs a diff, a limit for each key in the delivery, and whole values for reruns, migrations and chunked commits. Workers of 0.3.0 gain nothing |
| The leader, against the state that it delivered | No protocol change, and no read | Each pending delivery keeps its state on the heap. A state that the worker caches was never delivered, and those are the largest |
| **The leader, against the stored value** | No protocol change, and no case is special | One point read, and the value travels back |

Only the last was built. What the first could save at most is in a profile of the chosen one, of 43 CPU seconds on a shared machine:

| | CPU s |
|---|---|
| Reading the stored value, which is also all that the second option could save | 0.28 |
| Finding the splices, which a worker would do instead, without the optimizing compiler | 0.14 |
| Checking the JSON | 0.38 |
| Receiving and parsing all results, of which states are a part | 0.29 |
| Encoding and sending all results in the workers | 0.33 |

That is 3% of the storm, for a check of 0.3.0 and a larger protocol.

## The design
- A checkpoint lists its first four spilled values, each with its size and its splices.
- **Splices are relative to the stored value, and each commit replaces them.** The withdrawn design appended them, so a counter filled its 512 bytes
  after 15 events and rewrote the value. Now it never does.
- The listed size saves the read of the old value when a value is written whole, and the listed keys let a delivery use point reads instead of a scan. So
  `--state-change whole` has as many reads as before, although its comparison is in vain.
- A rerun compares hashes of values. The applier computes those from the stored value and the splices, so the leader needs no rule for reruns, and none can race with one.
- Values that fit into the checkpoint stay whole: the head is rewritten anyway.
- The leader's JSON check converted each value to characters for Jackson. `JsonSyntax` now checks the bytes, and a test compares the two on damaged documents.

The simulation checks that every delivered state equals, byte for byte, the one that the previous worker produced. `StateMutantTest` removes four of the rules.
[storm-changes.md](storm-changes.md) has the gains.
