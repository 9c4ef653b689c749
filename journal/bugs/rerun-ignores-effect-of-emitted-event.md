# A rerun repeated a charge that an emitted event had caused

Script: `operator__rerun_ignores_effect_of_emitted_event`. Found by the tester of the operator's tools (a model).

**How it showed.** Version 1 charged on an event that it emitted, and version 2 on the source. The rerun made 10 charges for 5 invoices.

**Cause.** Only the event's own obligations counted as its effects.

**Fix.** A first run stores the declared types that it emits, and the names of the timers that it sets. If the new run has obligations and lacks one of those, the commit
records `skip_rerun` instead. If it keeps them all, the new code intends both, and the rerun proceeds. At first only [the number of timers](rerun-takes-other-timer-for-the-one-that-charged.md) was compared.

**Test.** `RerunTest.recordsObligationsOnlyIfTheCodeKeepsTheFirstRunsEventOrTimer`.

**Cost.** One small key for each event that sets a timer or emits a declared type. The rerun is refused even if the dropped output had no effect. A rule of
feature version 2. Speed not measured.

**Older data.** Entries from before feature version 2 stored no such mark, and have [their own check](rerun-repeats-indirect-effect-from-before-the-upgrade.md).
