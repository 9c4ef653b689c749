# One wrong clock of four stopped delayed effects

Script: `budgets__one_wrong_clock_of_four_stops_due_effects`.

- **Found by** the tester of budgets (a model). No release has the bug: [an earlier fix](minority-of-wrong-clocks-sets-time.md) caused it.
- **How it showed.** With one node of four down and another rebooted two days behind, no delayed effect was sent.
- **Cause.** A bound needed three of the four members, so the range included the wrong clock.
- **Fix.** A clock reading says whether a majority has confirmed its holdover clock. If a majority is heard and exactly half of the members have such a clock, the range spans only those. Accepting any two clocks of four was rejected, because two nodes that reboot with wrong clocks would then send early.
- **Test.** `ClusterClockTest.ignoresOneWrongNodeOfFourThatRebootsWithAnotherDown`. `keepsBothBoundsIfTwoWrongNodesOfFourRebootWithAnotherDown` guards against the rejected option.
- **Cost.** The field `ClockReading.holdover_confirmed`. Nothing changes for an odd number of members. The delay remains if a right node also restarts during the disagreement, or runs 0.4.0. If half of the members were suspended for equally long and every other node that runs has restarted since, the cluster follows the suspended clocks.
