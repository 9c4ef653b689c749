# An upgraded replica refuses a current process of 0.2.0

**Open.** Found by `bin/simulate consensus 0 100000` on `4f08c395`: 13 of its 17 violations. [The other four](discarded-logs-stall-a-change-of-voters.md) are fixed. Not reproduced on real processes.
On `46ac880e`, where replaced processes reach more peers, that run has the 24 stalls below and no other violation.

**Symptom:** after the faults stop, a replica stays in its disk check, a learner never catches up, or the group has no leader. No seed violates safety. Only a cluster that runs both releases is affected.

## Causes

A process of 0.2.0 has no run id, so `LegacyFence` orders such processes by the disk ids and tokens that its own replica has seen.
In each case, the fence gets the same requests and reports from the current process as from a replaced one that [it has to refuse](replaced-process-forms-second-quorum-during-upgrade.md).

| Cause | Seeds | The replaced process that looks the same | Test in `ConsensusSimulationTest` |
|---|---|---|---|
| The node of 0.2.0 passed its check on a new disk. The upgraded replica stores the previous disk id, because it was no voter or its own disk is an older copy. It also passes that id on to peers that store none | 32180, 47736, 81276, 97138 | One that has passed its check on a disk from before the stored one | `admitsLegacyProcessAfterMissingItsDiskReplacement` |
| A move deleted the replica of 0.2.0, and another added it again under the same witness, so it derives its earlier tokens again. The upgraded replica missed that check, and finds the token before the end of its history | 39854, 42257, 70485, 90277, 93886, 97126 | One that was replaced from an image of its disk | `admitsLegacyProcessThatRepeatsATokenAfterAMove` |
| A process that was replaced during its check resumed while its replacement, of 0.2.0, was in its own check. The fence took the predecessor for the newest run. The replacement keeps its token until it passes, also across restarts | 24709, 29771, 34383, 43109, 52418, 57031, 80454, 82684, 85789 | The one in `RunFenceTest.processThatWasReplacedDuringItsCheckIsRefused` | `admitsLegacyReplacementThatItsPredecessorSuperseded` |
| The node went back to 0.2.0 and began a replica anew, so its disk lacks the id of its last run. The upgraded replica missed that check. On a real node, any other replica keeps the id. This is the cost of [a fix for lost entries](unseen-process-of-0-2-0-forms-second-quorum-beside-its-image.md) | 18618, 64681, 65610, 86234, 98038 | The source of an image | None of its own |

Each test runs one seed and is expected to fail.

## Why no fix ends all stalls

Take three voters with every link up: X and b on 0.2.0, and the upgraded c, which is in its disk check. X is in its own check, and c has since seen a check of Y under the same node id.

| History | What is right |
|---|---|
| Y is the dead predecessor of X, and c has only lost power (seed 24709) | c has to answer X and count its report, or the group waits for ever |
| Y has replaced X, committed an entry with c, and is now unreachable. The disk of c is an image from before that entry | c has to wait for Y. If it answers X, then X and b lose the entry |

X, b and c can have the same disks and messages in both. `ConsensusScenarioTest.processOfThePreviousReleaseThatWasReplacedDuringItsCheckCannotPassIt` runs the second.
With a fence that admits every process in its check (the mutant `ADMITS_EVERY_PROCESS_IN_ITS_CHECK`), it loses the committed entry.

## Fixes that were rejected

Only the second was built.

- **Admit an unknown disk id, or an earlier token.** Those are the rules that keep a replaced process out of a second quorum.
- **Admit every process that is in its check.** It may hold reports from before its replacement voted, and pass with them.
- **Let another peer confirm the process.** A peer of 0.2.0 stores the token of any process, so it confirms a replaced one too.
- **Admit a process whose log has a later term than the recorded run had.** That would end some stalls of the other causes, but none in a group without an election since. Leaders would also have to withhold entries from refused processes.
- **Admit a token that is a multiple of the same witness id as the newest.** That covers part of the second cause, but admits a process whose image runs on its own machine.
- **Admit it after a timeout.** The other process may only be cut off.

## Remedy

Upgrading the nodes of 0.2.0 one by one, in a patched simulation, ends all 24 stalls. These steps were tried on the first 13 seeds, in a patched simulation, on one node of 0.2.0 at a time after the faults had stopped.

| Step | Seeds that recover |
|---|---|
| Restart it on 0.2.0 | The 7 of the first two causes |
| Upgrade it | All 13 |

Seeds 100000 to 129999 have five more stalls with nodes of 0.2.0, which were not traced. A restart ends those of 107879, 110617 and 122670, and the upgrade also those of 106758 and 116917.

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
