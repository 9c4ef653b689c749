# The consensus simulation excused too much

**Found by** a second reader (a model). Each exemption now follows from what the simulation itself has recorded.

| Exemption | Before | Now |
|---|---|---|
| No recovery after discarded logs | Whenever the product said that two replicas had no bound, also in a group of five. Nothing else was checked | Only if most voters have discarded their logs, and each has restarted since or had a newer log than any voter has. The group must then recover or say what it lacks |
| A discarded replica as the holder of a committed entry | Always | Only if the discarded log had the entry |
| The peers that a process of 0.2.0 may reach beside its image | Those whose `LegacyFence` had stored its token | Those that have confirmed its token, and every upgraded one until the replacement runs 0.2.0 |

The first found [one bug](discarded-log-is-forgotten-in-a-second-suspension.md). The other two found no violation of safety.
The simulation has no answers from nodes without a replica, so a group that has lost its logs may also wait for a deleted voter.
