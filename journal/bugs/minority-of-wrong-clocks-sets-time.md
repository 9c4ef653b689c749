# Two wrong clocks of five set the cluster's time

Script: `history__minority_of_wrong_clocks_sends_and_expires_early`.

- **Found by** the tester of histories (a model).
- **How it showed.** With two clocks two hours ahead, one node down and another restarting, effects were sent early, obligations expired, and the time stayed wrong.
- **Cause.** `ClusterClock` took the majority of the nodes that it heard, and then overwrote the holdover clocks.
- **Fix.** A bound needs a majority of all members, for the wall clocks and for the holdover clocks. With fewer nodes no wall clock counts, and the range spans the holdover clocks that are heard, so a partition with a quorum continues.
- **Test.** `ClusterClockTest.ignoresTwoWrongClocksOfFiveHoweverManyOtherNodesAreUnreachable` and `keepsBothBoundsIfTwoWrongNodesOfFiveRebootBesideOneOther`.
- **Cost.** Nothing changes for three nodes. While most members are unreachable, a step of the wall clocks has no effect, and a starting node waits 5 s for its time. Members that will not return should therefore be removed.
