# Old releases are refused in the handshake

## Problem

A process of 0.2.0 has no run id. To run beside one, 0.3.0 guessed from disk ids and tokens whether it had been replaced (`LegacyFence`). Each guess had a counterexample:
two known issues stayed open, and 24 of 100,000 consensus seeds stalled.

## Options

| Option | Result |
|---|---|
| Raise the peer format version | 0.3.0 would refuse it too, and there would be no rolling upgrade |
| Refuse a greeting without a run id | Chosen. 0.3.0 always sends one, and 0.1.0 and 0.2.0 never do |

Both sides used to greet at once, and 0.1.0 ends the handshake at a greeting of format version 2 with its own message. The acceptor now waits for the dialer's greeting,
so its first message can be the refusal, which every release logs. That adds half a round trip to a connection.

The stored fields of the fence are reserved. Run ids that 0.3.0 put among the checked disk ids stay there, and match no disk.

## Checked on real builds

| Case | Result |
|---|---|
| One node of this build beside two of 0.1.0, or of 0.2.0 | Both sides log the remedy. The old nodes keep serving |
| Then all stop, and two of three start | Readiness and appends name the third. With it, on its own disk (0.1.0) or an empty one (0.2.0), each stream continues at its next offset |
| A fourth member of 0.2.0 without replicas stays down | `cluster remove` works, and the cluster serves |
| 0.3.0: one node upgrades, goes back, upgrades; then the others | Every step serves, also with only one old node beside the new one |

A wrong guess: the first message told the operator to drain the missing member. After a stop of all nodes every group waits for all of its voters, so nothing can move.

## Only a replaced process may exit

The simulation ended any process that threw `SupersededRunException`, and its wall clocks stood still.

| Step | Seeds with a wrong exit |
|---|---|
| Fail unless the process was replaced | 200 of 5,000. In 199, the replaced process was still in its disk check |
| Run the clocks | 8 of 8,000 |
| Record the starts in the marker | 0 of 100,000, and no stall |

Without clocks the two processes are symmetric: each sees a run that it has not heard of. So the stopped clocks moved to seeds from 100,000,000, which check safety and recovery as before and allow either exit. 20,000 of them had no violation.

The 8 were a bug. A replica that a move had added took any run with its own disk id for a predecessor, and passed it. A block-level image has the same disk id, so a
hung process ended its replacement. Dropping that rule would have brought back the exit after a corrected clock, so the marker now lists its last 64 starts, and each run names its own.
