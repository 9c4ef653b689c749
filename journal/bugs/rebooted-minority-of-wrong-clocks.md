# Two rebooted wrong clocks of five sent effects early

- **Script.** `budgets__rebooted_minority_of_wrong_clocks_sends_and_expires_early`
- **Found by** a tester of the first fix (a model).
- **How it showed.** Three nodes were down, and the other two rebooted with clocks two hours ahead. Eight effects were sent 30 minutes early, and eight obligations expired.
- **Cause.** After a reboot, a node takes its wall clock as its holdover clock. Without a majority, the range of those was published as the last confirmed time.
- **Fix.** Such a holdover clock is *provisional* until a majority, or a holdover clock that is not provisional, agrees with it. A reading says so, and `HoldoverFile` stores no provisional one. Without a majority, provisional clocks alone give no estimate: a node keeps its last range, or stays unready. Right clocks that reboot in turn pass the time on. A forced recovery that leaves at most half of the members with replicas is the operator's declaration that no majority will come.
- **The option that lost.** A durable lower bound with an open upper bound would keep appends available. But records are dated by the upper bound, and two clocks that are behind would date them early, so that their obligations expire early.
- **Tests.** `ClusterClockTest.takesNoTimeFromTwoWrongNodesOfFiveThatRebootInTurnWhileTheOthersAreDown`, and the two tests after it.
- **Cost.** In a cluster of four or more, nodes that all reboot while most members are down serve nothing until a majority runs, even if they are a partition's quorum. One field of the clock reading.
