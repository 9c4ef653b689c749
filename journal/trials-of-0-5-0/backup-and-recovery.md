# Trials of backup, restore and forced recovery

A model tester ran these on unchanged processes of b14aa831, with a mock provider. Causes come from reading the source, and fixes are untested.

## Finds

Each script failed in every run (3 or 4), and its control passed. Each has a note with the same name. All names start with `recovery__`.

| Rank | Script | What happens |
|---|---|---|
| 1\* | `bulk_resubmit_sends_old_work_after_newer_work_of_its_lane` | Step 3 of "After history was lost" lets new work pass withheld work, and step 4 then sends the old value last |
| 1\* | `processor_of_lost_deploy_skips_new_events` | A `LATEST` processor that was deployed after the backup never gets events that are acknowledged between the restore and its worker's return |
| 1\* | `timer_set_from_the_clock_is_confirmed_and_charges_twice` | `confirm-timers --since` confirms a timer that the lost history has fired, if the processor has read a clock |
| 1\* | `timer_from_booted_image_is_confirmed_and_charges_twice` | The same happens to a timer that is set between the boot from an image and the restart with `--restore` |
| 1 | `bulk_denial_includes_work_that_the_listing_lacked` | After a disk stall of 3 s, `--listed-at` denies work that the listing lacked, and it is charged twice |
| 1 | `nodes_are_ready_before_forced_recovery_has_replicas` | After a forced recovery, all nodes are ready while the survivor has the only replicas |
| 1 | `cancel_obligations_ignores_withheld_work_of_bad_version` | `cancel-obligations` reports nothing for withheld work, which `resubmit --all` then sends. This was a known lead |
| 2 | `chain_of_withheld_work_blocks_its_lane_for_a_day` | The 18th withheld obligation of a chain is not listed, and blocks its lane while the status shows that nothing waits |
| 3 | `status_shows_no_unconfirmed_timer_while_one_waits` | The count of unconfirmed timers is stale, so step 5 can end early |

The two scripts about confirmed timers wait for real timers, and take about 60 and 90 s. The script about readiness kills the survivor as soon as all nodes are ready, so it relies on the moves of 36 partitions taking longer than that. They took 9.5 s.

## What held

- **Bulk decisions under faults (1 run).** Three nodes had 63,000 withheld obligations in 3,001 streams, with 3,000 in one lane. During the listing, the denial and the resubmit, nodes were killed 8 times and paused 4 times. The listing had each obligation once. A provider without keys got each effect once, and in order.
- **Forced recovery of five nodes (8 runs).** All nodes were killed during a drain, and two or three survived. A survivor was killed three times during each recovery. Every cluster recorded one recovery, and returned to three replicas. Seven runs kept all 60 events. One run, with two survivors, lost events. Four repeats with those survivors lost only the two partitions that had no replica on either, and logged that, as documented.
- **Suspended tokens (1 run).** A token that was revoked after the backup sent 8,028 requests to three nodes, from before their start with `--restore`. Each got 503 or no connection.
- **A lost deploy that added an event type (1 run).** All 150 events of that type, acknowledged after the restore and before the worker returned, had their effects.
- **`rescheduled` after a plain restore (1 run).** All 120 timers that overdue timers had set were refused.
- **Forced erasure of three streams with withheld work (1 run).** It completed, and the count matched the listing.

## Seen once, without a script

- After a denial and a dismissal, `resolve ID --fulfilled` is refused with "no doubt left to resolve". The guide says that it corrects a wrong denial "until you resubmit it".
- A survivor that is killed just after its forced recovery has finished refuses its repeated command. Without the option, it waits for a lost node in `--peers`, so the survivors do not become ready as step 3 requires. Starting the emptied nodes ended the wait.
- Under kills, `resubmit --all` printed "Applied: 61000" for 63,000, and exited 0. This resembles `access__bulk_command_reports_applied_changes_as_none`.

## Leads, by reading

- Step 1 omits lost `processors remove`, `pause`, rollouts and retention rules. A rule that the lost period removed may trim before an operator can act.
- Step 1 cannot erase a stream whose open obligations wait for lookups, because those start in step 3.
- `RerunRules.isWithdrawnByProcessor` reads the outcome's cause, which is `outcome_unknown` for withheld work. A rerun may not refuse a denied obligation as `superseded`.
- An obligation of an old timer or a resubmitted event can supersede a new open obligation, although it is itself withheld.
- Two restores of one backup give the same ids to the outcomes of copies, and to operator and park records at the same offset. Different work can then get the same key.
- Not run: a restore in which most nodes have no copy, vendor connectors' withheld work, backups of earlier releases, and wrong clocks during the procedure.
