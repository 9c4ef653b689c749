# A start that may be on disk images

## The problem
After a reboot, an image of a block device is identical to a disk that lost power. Release 0.3.0 took it for the latter, so images that started
without `--restore` repeated every keyless effect since the image ([the bug](bugs/images-without-restore-repeat-keyless-effects.md)).
No local fact tells the two apart, so the cluster has to ask.

## Options

| Option | Result |
|---|---|
| A lookup before each older send | Built earlier. It repeats effects without a lookup or past the retention, and stalls when lookups fail |
| Treat every such start as a restore | Not built. Each power loss would end all open work as `outcome_unknown`, although none of it was lost |
| Each node remembers "rebooted", and leaders ask their peers by gossip | Not built. Whether a replica has caught up is known only in the disk check, and a second restart must not forget the question |
| **The disk check has the cluster record the start before the group elects** | Chosen. It reuses the way in which a restore is recorded |

A replica is *unproved* if its witness id has changed since its last passed check, until its log reaches the floor of that check. A committed entry is on a majority,
so entries can be lost only if a majority is unproved. Such a group stays in quarantine until every reporter's node has the record. So no leader acts without it, and a crash before the record asks again.

Without an archive, the record pauses every provider. It also stops expiry and cancellation: the lost history may have fulfilled the obligation, and `--restore` could not take a recorded `expired` back.

## Wrong guesses
- **A seal proves nothing by itself.** The design said "no majority has a witness or a seal". But nodes without a witness leave a seal at each clean stop, so the images of a node-by-node backup all have one.
  A seal counts only once a peer that has passed its own check confirms it.
- **The token's witness id is not enough.** A seal clears it, so two nodes that stop together while the third is down looked rebooted. `checked_witness_id` outlasts the seal.
- **A replica that is still catching up after an empty start counted as a possible image.** The consensus simulation's check for needless pauses found it once in 3,000 seeds (seed 1955), in a cluster that had only just been created.
  A replica that is known to have lost data passes its floor on, so it needs no mark.

## Checks
Each run of the consensus simulation ends by starting a majority from images, and requires that none leaves its quarantine before the record. It also fails if a start is recorded although no machine rebooted or lost a disk.
In 4,000 seeds, 2,493 recorded a start under their ordinary faults. `UnprovedStartTest` covers real nodes, and `UnconfirmedDisksTest` the partition.

## Costs
- A power loss of most nodes needs `surety providers resume`. So does every restart of most nodes, or of a single node, where there is no witness.
- Such a group also needs the metadata group's quorum before it elects.
- Below feature version 3 a cluster cannot record the start, so such a group waits until every member is upgraded. An upgrade from 0.1.0, which has no witness, ends with paused providers.

## Three kinds of image that the first version missed
| Images | Why they passed | Now |
|---|---|---|
| From before feature version 3 | The check was skipped while the start could not be recorded, so that no upgrade would wait. That inferred current disks | The group waits for version 3. The fixtures of all three releases are such images, and `ReleaseUpgradeIT` requires that nothing is sent before the resume |
| From before `archive disable` | They have the barrier, and the archive ends where they do | The cluster marks the history as disabled, and repeats that until the store answers. Such an image exits, and a restore refuses `--archive-complete` |
| From before `archive enable`, found by a model tester: 204 repeated effects | They paused, but could enable the same URL. That fenced the true history, and a restore from the new one looked exact | No archive is enabled before the resume, nor over a history that is neither marked nor known to be disabled |

The mark follows the commit of the disable, or of its request. Written first, it would make a healthy cluster exit after a crash between the two. It is no fence, because a cluster may disable its archive after a restore has replaced it.
If the store never answers between the disable and the loss of the disks, the images equal a power loss. So [a disable waits for the mark](bugs/images-from-before-an-unmarked-disable.md), unless the operator rules such images out.

## A report that outlived its node
Consensus seed 84719 never committed again. A removed replica had reported before the start was recorded, and then stopped. Its report stayed in the round, so the record never reached "every node".
Counting only voters would leave the same stall for a voter of five that dies at that moment. A replica that waits for the record now starts a new round every 2 s, so such a peer counts like one that never answered.
The first 5,000 seeds had not found it.
With the fix, 100,000 seeds had no violation. The new rounds hid the mutant `CHECKS_IN_ONE_ROUND`, which removed only the other call of `startRound`. It now keeps the reports in every round.
