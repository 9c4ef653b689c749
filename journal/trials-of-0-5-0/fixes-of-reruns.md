# Test of the fixes for reruns, rebuilds and canaries

A model tester read e6c916d2, 23059496 and dce86ff6, and tested them on processes. The original bugs are fixed, but nine other inputs give a wrong effect or state. Each takes one node, no fault and no override.

## Finds

All have rank 1. Each showed in 3 of 3 runs, at least twice on 958f3def, and each control passed. Every script has a note.

| Script (`reruns__…`) | What happens | 0.4.0 |
|---|---|---|
| `undo_drops_events_of_a_restored_type_in_a_parked_stream` | The undo neither runs nor lists an invoice behind a park, and the state marks it as charged | Passes: **caused by the fix** |
| `rebuild_after_upgrade_omits_a_received_outcome` | A rebuild loses an outcome that the processor had received before a rerun of 0.4.0 replaced it. The script needs 0.4.0 in `PREVIOUS_DISTRIBUTION` | **Caused by the fix** |
| `restored_timer_is_no_later_output` | A second rerun overlooks a restored timer, and the invoice is charged twice | The path is new with the fix |
| `cancelled_charge_is_carried_forward_after_its_rerun` | An event whose rerun records nothing keeps its cancelled outcome: 1,400 cents for 1,100 | Fails too |
| `refused_later_event_keeps_the_amount_of_an_accepted_one` | An invoice is accepted while the timer that carried its amount is refused: 2,200 cents for 1,200 | Fails too |
| `rerun_charges_an_order_whose_shipment_was_cancelled` | `cancelObligation` is no follow-up, so an order is charged and never shipped | Fails too |
| `replaced_decline_leaves_its_timer_cancelled` | `cancelTimer` is no follow-up, so an active subscription is never renewed | Fails too |
| `revert_drops_a_list_element_and_repeats_a_fee` | A dropped list element parks nothing, and a one-time fee is repeated | Fails too |
| `added_type_runs_earlier_events_of_a_pause` | An added type runs the events of a pause, so a renewal is charged twice | Fails too |

## What held

| Fix | What was tried | Result |
|---|---|---|
| Refusal after a later output | The undo on three nodes, with a processor that deduplicates and carries amounts forward: 4,200 events in 101 streams, one with 3,000 events, and a node killed at the resume. Once with supersede keys and once without | 4,000 events accepted in each run, with 3,281 and 3,270 effects. Every stream's total was exact |
| The same, under faults | `audit/run.py orders --procedures rerun --duration 90 --seed 7301`: 14,320 obligations, 8 reruns and 16 faults | No violation |
| Histories of 0.4.0 | Seven original scripts with their history written by 0.4.0, and the node upgraded just before the rerun: a skipped duplicate, a carried amount, emitted events, a revert, a discarded timer, waiting events and a replaced outcome | All passed |
| The 22 original scripts | One run each, on the commit with its fix or a later one | All passed |

The fixes of pauses, aborts, canaries, rollbacks, skips during a rebuild, state reads and the budget of parked streams were only read and run through their original scripts. No new input was tried against them.

## Changed tests and checkers

- **Scripts.** The scripts and `deploys_support.py` equal their originals after `black`, so they were not run on 0.4.0 again.
- **Too lenient: the simulation's `RerunChecker.Receipt.EITHER`.** It lets an observer lose an outcome that was replaced before feature version 4, even one that it had received. That hides the upgrade's bug above. Such an outcome should count as received.
- **Weaker: the ledger audit's `is_observer_head`.** It accepts a state without any replaced outcome, also one that the observer had received before the rerun.
- **Weaker: `MixedCodeTest`** checks the park's reason in place of its text. That is acceptable.
- **Right for the new rules:** `BadDeployTest`, `RerunTest`, `DeployTest`, `WaitTest`, `BadDeployIT`, `PageReaderTest`, `SimulatedRollouts`, and the overrides in the audits. `DeployChecker` is stricter. `RebuildChecker` repeats the product's rule about keys and fields, so it cannot see a dropped list element.

## Leads

- A rerun that 0.4.0 accepted, and that still waits at the upgrade, should end in `skip_rerun` (`predates_upgrade`). Its cancelled outcomes would then be delivered.
- A rerun can discard a timer that a later event's first run set under the same name. If that one has fired, `timers restore` may fire it again. This needs the override.
- A later event that is skipped during a rerun, or that another version's takeover leaves out, keeps an outcome that includes an earlier event's amount.
- `timers restore --help` mentions only imports.
- Not tried: reruns during a rollout, reruns after a restore or a trim, clusters with mixed releases, and the Python and TypeScript workers.
