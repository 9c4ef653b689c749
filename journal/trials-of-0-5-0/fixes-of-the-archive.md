# Second test of the fixes for the archive and for lost history

A model read 58790aa2, b449e58f, 958f3def, cc5d4560, 64a6de22 and 48d70e65, and tried them on real processes, at d5a8b9f4 and then 468edfd3. The store was a mock of S3. Each script in the table failed in every run with its trigger, at least twice, and its control passed.

## Finds

| Rank | Script (`histories__`) | What happens | Origin |
|---|---|---|---|
| 1 | `denial_of_pending_work_after_unknown_outcome_is_accepted` | A charge that is still pending can be denied after an unknown outcome, and its resubmit charges twice | Also in 0.4.0 |
| 1 | `bulk_resubmit_sends_lost_event_after_a_newer_one` | `resubmit --all` reverses the sent events of 5 of 24 pairs, because the newer event preceded the check of its target | A gap between two fixes |
| 1 | `images_from_an_unrecorded_store_outage_repeat_effects` | An outage of the store that covers a reboot is never recorded, so its images repeat 5 of 6 charges | Also in 0.4.0 |
| 2 | `interrupted_restore_with_a_damaged_base_cannot_be_repeated` | The fallback to an earlier base is lost when the restore's command is repeated | A gap in 64a6de22 |
| 3 | `cancelled_job_is_not_aborted_at_its_deadline` | During an outage of the store, a cancellation prevents the abort at the deadline | Caused by b449e58f |

One more showed at d5a8b9f4, and not at 468edfd3 (one run each). An idle metadata group had a `RESTORED UNTIL` 92 s before the disaster, so a producer repeated an expired id and charged twice. The entry that 48d70e65 commits every 10 s prevents that as a side effect. `histories__idle_group_makes_producers_repeat_expired_ids` passes now, and can guard it.

## What held

Each row is one run.

| Fix | Tried | Result |
|---|---|---|
| A healthy cluster with an archive | Three nodes at 40 events/s: a rolling upgrade from 0.4.0, a kill, a pause of 13 s, a restart of all, a clean reboot, a power loss, a reboot of two, a staggered reboot, a store outage of 6 s, and a power loss after it | No provider was paused and no node exited. Effects continued within 20 s. 8,828 obligations were fulfilled without a duplicate, loss or reordering, and `archive verify` passed. 300 were open 40 s after the end; they were not examined, and keyless lanes wait for `max_sender_pause` after a reboot |
| Appends wait for the check | Three nodes on old images, a store with 100 ms of latency, and 12 clients for 40 s | No append was acknowledged. Two nodes exited as old copies |
| Stored verdicts | A node missed `archive disable` and `enable` | It started normally |
| Recorded stalls | Images of an idle node from an outage of the store | No repeated charge |
| The check of sent events | A rolling backup of four nodes, with two lost events for each of 5 pairs | All 10 were withheld. After their resubmit, the targets' reactions were withheld too, and no effect was repeated |
| `overtaken` | New work before and after a withheld timer's work. Newer sent events after the check | Neither was sent after the newer work |
| Readiness with missing replicas | Growth from one node to two and three, and the same after a forced recovery | Every node became ready |

## Adapted scripts and changed tests

Of the scripts for these fixes, only two differ from their originals after `black`.

| Item | Verdict |
|---|---|
| `leads__backup_from_before_the_archive_leaves_it_complete` | It has the same check, and still fails on 0.4.0. It takes the manual's new step, so it tests that step only: an operator who omits it has the old bug, as the journal says |
| `replicas__forced_recovery_of_five_nodes_cannot_be_undone` | It has the same check, and still fails on 0.4.0. It now tests the restore of copies. The manual's way without copies, by a forced recovery from the other nodes, is not in it |
| `ResolutionTest`, `ArchiveSimulation` | Stricter |
| `ArchiveBarrierTest` | As strict. Two reads of an outcome now follow an upload, or use the counts |
| `RestoreDecisionTest` | The chain of outcomes has a further assertion. One bulk resubmit now passes `overtaken`, and keeps its expectation |
| `RestoreChecker` | It follows the new rule that a copy's outcome descends from the original |
| `SimulatedRestoreOperator` | It always passes `overtaken`, so the simulation never exercises that refusal |

## Read, but not tried

The fixes for an empty or broken listing, wrong clocks, abandoned erasures, a returning old cluster, inherited losses, directory permissions, the slow store, the read barrier for fulfilled outcomes, deadlines of copies, rescheduled timers, `not_listed`, the cancellation of withheld work, the first provider after a reboot, `--peers` in a restore, and the sole node's cut log.

## Leads

- A sent event that a lookup fulfils after a recovery stores the new recovery count, while its target's position has the old one. Once the target's id has expired, a second recovery may withhold it falsely.
- A sender's processor gets `fulfilled` twice for one lost event: for the original, and for its copy.
- `cancel ID` now succeeds for withheld work whose effect may have happened, which OP9 says is refused.
- A timer that is set on images from before the first provider is not marked `rescheduled`.
- The refusal of a fenced directory advises `--restore`, which would fence the restored cluster.
