Rank 1: Two wrong clocks of five send effects early and expire obligations falsely, if their nodes reboot while the other three are down.

**Promise:** G6. guarantees, Clocks, as the fix has worded it: with a wrong minority, "No record or effect changes, even while other nodes are down". After a wrong node's reboot, "Nothing happens early".

**Trigger:** Five nodes, three replicas. Three nodes are killed. The other two are a quorum of the metadata group and of some partitions. They reboot cleanly, one after the other, with clocks that are two hours ahead.

**Actual:** Effects with a not-before time in 30 minutes are sent, and obligations with a TTL of one hour are `expired`: 8 and 8 in the first run.

**Runs:** 2 of 2. The control, the same reboots with right clocks, passes. 0.4.0 has the bug too (1 of 1), so fdf03138 is incomplete.

**Cause:** In `ClusterClock.updateEstimate`, a node without a stored holdover takes its own wall clock as its holdover. Without a majority, `offsets` is the range of the holdovers that are heard, and it is published after `STARTUP_TIMEOUT_MS`. Two unconfirmed wall clocks thus become the "last confirmed time", although the class says that no wall clock counts then.

**Siblings (by reading):** The same two nodes behind a network partition. Timers, trims, token expiries and the archive's retention use the same bound.

**Fix:** Record in the reading and in the stored holdover whether a majority has ever confirmed it. If no heard holdover is confirmed, publish no estimate, or one whose lower bound is a stored confirmed time and whose upper bound is open. The second keeps appends available. The first stops a minority's partitions after reboots until a majority returns.
