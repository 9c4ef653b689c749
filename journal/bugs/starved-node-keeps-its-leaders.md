# A node that is starved of CPU keeps its leaders (open)

- **Found by** the audit and the chaos runs (models); numbers 16 and 17 of the known bugs.
- **Symptom:** on too few cores, a starved node is found sick late or not at all, and a chaos run misses its recovery deadline. Nothing is lost.
- **Presumed cause:** the probe of an event loop sees one scheduling delay, not the partition's queue (`journal/cluster-control.md`).
- **State:** not fixed, and not reproduced again. The earlier attempt, which counted the time of preempted tasks, accused healthy nodes too. Telling a better signal from that one needs
  nodes with cores of their own, and the only machine available was shared and overloaded.
- **Test:** `HealthTrackerTest.nodeThatIsStarvedOfCpuIsSick`, expected to fail. It gives the tracker the signals of the presumed cause: a stall of 60 ms, and commits of 2 s against the others' 5 ms.
  Those figures are chosen, not measured. The missed deadline of the chaos run has no test of its own.
