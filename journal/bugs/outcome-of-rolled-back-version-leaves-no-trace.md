# An outcome that only a rolled-back version follows was lost without a record

No script. Found by an earlier audit (a model).

**How it showed.** Version 2 sends a receipt for each outcome. While version 1 ran, outcomes were passed over, and no record or metric said so.

**Cause.** `StreamWriter.appendRecord` made only events pending for rolled-back types.

**Fix.** Outcomes, obligations and notes park the stream as events do. See [the crash of the newer workers](crash-of-newer-worker-drops-acknowledged-events.md).

**Test.** `RolledBackTypeTest.waitsAtAnOutcomeThatOnlyTheNewerVersionFollows`.

**Cost.** After a rollback from code that follows outcomes to code that does not, each stream with an outcome is parked. A rule of feature version 2. Speed not
measured.
