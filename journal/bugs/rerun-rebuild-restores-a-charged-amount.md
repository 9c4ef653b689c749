# A rerun's rebuild restored an amount that was already charged

Found by the simulation, in seeds 1024000066 and 1024000093, and again by the reader of [the changed checks](../changed-checks-of-0-5-0.md) (a model). It has no script. Release 0.4.0 rebuilds in the same way.

**How it showed.** Version 1 ignored a coupon, and charged a pending fee with the order's duplicate. The rerun refused those events, and accepted a later one. In its rebuild, version 2 took the order at the coupon, before the fee. So the fee was still pending, and the accepted event charged it again.

**Cause.** A rerun proved that the events which it runs had no effect, but it also replays the refused ones with code that the operator has just declared to be different.

**Fix.** Once a selected event is refused although it has an obligation that no rerun has replaced, an emitted event or a timer, the stream's later events are refused as `earlier_output`. No rebuild starts, so the old state stays. The operator can override the refusal by name. An event whose type the new code drops counts too. So does an obligation without an effect, whose outcome the rebuild can carry forward. Only the leader's scan changes, and no apply rule.

| Option | Why it lost |
|---|---|
| Compare the rebuilt state with the old one | In the test they differ only by the accepted event's own key, and its charge already includes the fee |
| Compare the rebuild's outputs with the stored ones | It would catch this case. But workers do not report the outputs of a replay, and the old state is gone when a difference shows. A refusal without a loss needs a second copy of the state |
| Count every output since the start of the stream | Nearly every stream would need the override, so operators would pass it for those with a wrong charge too |
| Exempt a processor that has stored no state | The new code can introduce the pending amount |

**Test.** `RerunStateTest.chargesAFeeOnceAfterARerun`, which failed before, and three more there. The invoicing workload of the seeds from 1024000000 is strict again: its versions take a carried amount at different events. 600 of those seeds had no violation, and recorded 173 obligations in reruns. 1,500 more showed [another bug](../later-outputs.md#what-the-rule-alone-missed) once. The workload whose versions agree has moved to the seeds from 1024500000, where the operator passes the override.

**Cost.** An undo needs `--override earlier_output` for the streams in which a wrong charge was already sent, also for a processor without state. `BadDeployIT`, `BadDeployTest`, one case of `MixedCodeTest` and the audits `ledger` and `lifecycle` pass it now. The page token has one more field.

**What remains.** The events before `--since`, and those of a rebuild for a new `stateVersion`, are replayed on the user's word that both versions do the same work at them. `RerunStateTest.chargesAFeeOnceAfterARebuildByCodeThatAddsItToALaterCharge` shows a false declaration. No check can tell every such rebuild from a correct one, and [the conservative checks](../checking-a-rebuild.md) stop documented rebuilds. None was built, so this part is open.
