# A rerun revived an obligation that the processor had cancelled after a repin

Script: `leads__rerun_revives_obligation_cancelled_after_repin`. Found by the tester of the leads (a model).

**How it showed.** The event was accepted, and the cancelled order was charged.

**Cause.** `RerunRules` took any operator's decision on the obligation for a cancellation.

**Fix.** It reads the decisions, and counts only `cancel`. An operator's cancellation by 0.1.0, which has no decision offset, still counts as the processor's,
so that rerun is refused.

**Test.** `RerunTest.refusesAnEventWhoseRepinnedObligationTheProcessorCancelled`.

**Cost.** A rule of feature version 2. Speed not measured.
