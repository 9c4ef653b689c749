# An upgrade omitted a waiting event whose type was dropped and declared again

Simulation seed 9000000369, found by the second reader of the checks (a model). It has no script. The fix of [added types](added-type-runs-earlier-events-of-a-backlog.md) caused it, so no release has it.

**How it showed.** An event waited for a worker. A version that never ran dropped its type before feature version 4, and a later one declared it again. The event never ran.

**Cause.** `AddedTypes` knew only the declarations that were replaced under version 4, and took the type for an added one.

**Fix.** The entry that raises the feature version records every type that the processor has declared, for the backlogs of that moment. Adding those types to the first later change lost: it would also run events that were appended after the upgrade. A first attempt recorded nothing, because it assumed that the raising entry always has the old version.

**Test.** `UpgradeBacklogTest.runsTheEventAcrossAnUpgrade` fails without the fix. No new tester has tried the fix.

**Cost.** One more generation at the upgrade, if a processor has ever changed its types. In a backlog from before the upgrade, a formerly declared type that a deploy adds again still runs earlier events, as in 0.4.0.
