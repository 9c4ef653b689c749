# Test of the repairs that followed the testers' finds

A model read bc87b5e3, bdbbf057, 00f15947, 41a16a84 and d5a8b9f4, and tested 67bbe867 on unchanged processes, with mocks as providers.

## Finds

The scripts' names start with `repairs__`. Each failed in 2 of 2 runs, its control passed, and it has a note. None needs a build of 0.4.0. The repairs' parent commits were not run, so a cause in a repair is by reading.

| Rank | Script | On 0.4.0, and origin |
|---|---|---|
| 1 | `sign_in_page_is_fulfilled_again` | Fails too. Reopened by bdbbf057, which rest.md describes |
| 1 | `lagging_lookup_declines_an_accepted_charge` | Fails too. bdbbf057 is incomplete |
| 1 | `repin_changes_a_key_with_an_alphanumeric_prefix` | Fails too. bdbbf057 is incomplete |
| 1 | `denial_of_long_pending_work_after_unknown_outcome_is_accepted` | Fails too. 00f15947 is incomplete |
| 1 | `discarded_timer_of_an_earlier_rerun_charges_again` | Not run, since the path is new. bc87b5e3 is incomplete |
| 3 | `rerun_with_a_long_list_parks_the_next_deploy` | Passes. Caused by bc87b5e3 |
| 3 | `outbox_relay_stops_with_a_stream_prefix_token` | Passes. Caused by 41a16a84 |

## What held, in one run each

| Repair | Input | Result |
|---|---|---|
| The refusal `behind` | 2,501 events of a restored type behind a park, and a second rerun | Each was listed once. All 2,502 invoices were charged once |
| A restored timer | A restore between a second rerun's request and its turn | Refused as `behind`, with one charge |
| A state's decline | `caches_errors`, a replayed 500 and a lookup without a key | One send, and `declined` within the script's 45 s |
| Reruns under faults | The existing `audit/run.py orders --procedures rerun --duration 90 --seed 9114`: 11,332 obligations, 8 reruns and 11 faults | No violation |

These were only read, and gave no find: the abort at a deadline, the recorded stall, the feed's bounds, the erasure and disaster recipes, cancellations as follow-ups, the hold after a pending state, JSON Lines, pruned replies, and the repairs that need an upgrade. The replacement of obligations by an empty rerun got no input of its own.

## Scripts and tests

- All 28 files that the five commits add to `repro/` have the same syntax tree as their originals, so they were not run on 0.4.0 again.
- The changed expectations in `DroppedStateTest`, `RestConnectorTest` and `ArchiveRestoreTest` follow the new rules. `readsTheFieldsBesideLongArrays` no longer covers a root field that a pruned reply lacks. `readsOnlyWhatIsDeclared` has no HTML page with 200 beside its new "OK".

## Leads, by reading

- For an outcome that 0.4.0 has replaced, `ReplacedOutcomes.isOmitted` depends on the receiver's current position. A processor that is behind at the upgrade, or starts later, omits it at first and includes it in a rebuild.
- `mayHideValue` treats any nonempty nested object of a pruned reply as cut, so a large success may stay unconfirmed under a rule such as `/meta/error`.
- Objects in a list share their paths, so a revert that changes their values and keeps the length parks nothing.
- The outbox relay now needs `archive status`, which was not tried while the metadata group has no leader.
