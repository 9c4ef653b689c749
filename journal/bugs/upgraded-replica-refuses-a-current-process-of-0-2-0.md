# An upgraded replica refuses a current process of 0.2.0

**Open.** Found by `bin/simulate consensus 0 100000` on `4f08c395`: 13 of its 17 violations. [The other four](discarded-logs-stall-a-change-of-voters.md) are fixed. Not reproduced on real processes.

**Symptom:** after the faults stop, a replica stays in its disk check, a learner never catches up, or the group has no leader. No seed violates safety. Only a cluster that runs both releases is affected.

## Causes

A process of 0.2.0 has no run id, so `LegacyFence` orders such processes by the disk ids and tokens that its own replica has seen.
In each case, the fence gets the same requests and reports from the current process as from a replaced one that [it has to refuse](replaced-process-forms-second-quorum-during-upgrade.md).

| Cause | Seeds | The replaced process that looks the same | Test in `ConsensusSimulationTest` |
|---|---|---|---|
| The node of 0.2.0 passed its check on a new disk. The upgraded replica stores the previous disk id, because it was no voter or its own disk is an older copy. It also passes that id on to peers that store none | 32180, 47736, 81276, 97138 | One that has passed its check on a disk from before the stored one | `admitsLegacyProcessAfterMissingItsDiskReplacement` |
| A move deleted the replica of 0.2.0, and another added it again under the same witness, so it derives its earlier tokens again. The upgraded replica missed that check, and finds the token before the end of its history | 42257, 60629, 66610 | One that was replaced from an image of its disk | `admitsLegacyProcessThatRepeatsATokenAfterAMove` |
| A process that was replaced during its check resumed while its replacement, of 0.2.0, was in its own check. The fence took the predecessor for the newest run. The replacement keeps its token until it passes, also across restarts | 24709, 34383, 57031, 80454, 82684, 85789 | The one in `RunFenceTest.processThatWasReplacedDuringItsCheckIsRefused` | `admitsLegacyReplacementThatItsPredecessorSuperseded` |

Each test runs one seed and is expected to fail.

## Fixes that were rejected

These were reasoned through, not built.

- **Admit an unknown disk id, or an earlier token.** Those are the rules that keep a replaced process out of a second quorum.
- **Admit every process that is in its check.** It may hold reports from before its replacement voted, and pass with them.
- **Let another peer confirm the process.** A peer of 0.2.0 stores the token of any process, so it confirms a replaced one too.
- **Admit it after a timeout.** The other process may only be cut off.

## Remedy

Both were tried on the 13 seeds, in a patched simulation, on one node of 0.2.0 at a time after the faults had stopped.

| Step | Seeds that recover |
|---|---|
| Restart it on 0.2.0 | The 7 of the first two causes |
| Upgrade it | All 13 |

Seeds 100000 to 129999 have five more stalls with nodes of 0.2.0, which were not traced. A restart ends those of 107879, 110617 and 122670, and the upgrade also those of 106758 and 116917.
