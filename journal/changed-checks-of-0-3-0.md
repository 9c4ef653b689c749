# A second reading of the checks that 0.3.0 changed

A model that wrote none of these changes compared each test before and after.

| Test | Change | Verdict |
|---|---|---|
| `DoubtProgressTest` (91627c05) | `doubt_timeout` rose above the clock step | Lost the step beyond it. Restored as a second case, which stays in doubt after one send |
| `ResolutionTest`, `ObligationTest` (91627c05) | They wait longer before a denial | As strict. An earlier denial is now refused, and `cannotDenyAnEffectBeforeTheAttemptHasLapsed` checks that |
| `ProcessorDeployIT` (8950b887) | Repeats a setup that was too slow | It dropped the streams of those setups. Each now has to fire its timer once |
| `DiskCopyIT` (415d6cab) | Counts effects, and no send of the copies | As strict. A repeat under its key before the copies start breaks no promise |
| `StreamTest`, `WorkerChoiceTest` (9c0e9d9b, 9ff14c15) | One more loss before an event is blamed | Stricter: both now also fail if the blame comes early |
| `SimulatedDeploys` (e1b11f21) | Ends each rollback with a higher version | Looser: that also releases a stream that was parked for an undeclared type without cause. The deploy checker has to require the cause at each such park |
