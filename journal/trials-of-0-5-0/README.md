# Trials of 0.5.0

Each tester was a model that had not written the code. The first three tried parts of 0.4.0, and the others tried to break its fixes.
The machine was overloaded throughout, so no report says anything about speed. A report describes the commit that it names.
A find that has been fixed since has a file in [bugs/](../bugs), and [open/](open) has the notes of the others.

- [Testing consensus, the log, the disk check and the scheduler](consensus-log-and-scheduler.md)
- [Test of the SDKs, clients, connector interface and test kits](sdks-and-test-kits.md)
- [Trials of backup, restore and forced recovery](backup-and-recovery.md)
- [A test of the fixes of feeds, waits, recipes and the console](fixes-of-feeds-and-recipes.md)
- [Test of the fixes for values, workers and clients in the three SDKs](fixes-of-the-sdks.md)
- [Test of the fixes for reruns, rebuilds and canaries](fixes-of-reruns.md)
- [Test of the fixes to effects, replies and accounts](fixes-of-replies.md)
- [Second test of the fixes for the archive and for lost history](fixes-of-the-archive.md)
- [Test of the fixes for budgets, membership and clocks](fixes-of-budgets-and-clocks.md)
- [Test of the later fixes in the SDKs, the worker and the kits](later-fixes-of-the-sdks.md)
- [Test of the repairs that followed the testers' finds](repairs-of-the-fixes.md)

## Not reproduced

| Observation | Attempt | Result |
|---|---|---|
| A node that loses 5% of its packets keeps its leaders | [A proxy](../experiments/lossy-link) that delays its writes by 50 ms, and holds 5% of them for a retransmission timeout | The script passes on one machine. A proxy does not shrink TCP's congestion window, and the cluster had no load. [Fixed since](../bugs/node-with-a-lossy-link-keeps-its-leaders.md) |
| Resuming providers with a backlog raises the latency of appends | A backlog beside appends, on a virtual clock | The test passed, and was not kept. Virtual time charges nothing for CPU time. [Fixed since](../bugs/resumed-backlog-delays-appends.md) |
| Saturated nodes are accused of not reaching a provider | None since [its first sighting](../zone-loss.md) | [Fixed since](../bugs/saturated-node-loses-its-leaders.md) |
| One of 1.9 million obligations had no outcome after 45 s | None. Its record was not kept | |
