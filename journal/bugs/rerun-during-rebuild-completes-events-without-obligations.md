# A second rerun during a rebuild lost obligations

Script: `undo__rerun_during_rebuild_completes_events_without_obligations`. Found by the tester of the operator's undo tools (a model).

**How it showed.** Of 6,000 accepted events, 10 to 20 got no obligation and no record.

**Cause.** A mark counted as soon as its page was applied, also for a delivery that was already in flight without the `rerun` flag. The commit took the missing
output for an event without obligations.

**Fix.** A request has an id in each stream, which its marks and its page token carry. The checkpoint lists the ids that count, and an id joins that list only
together with a new rebuild. A skip removes the event's marks, so that an event that was never delivered is not completed.

**Test.** `RerunTest.secondRequestDuringARebuildLosesNoEvent` and `eventThatIsSkippedDuringItsRerunCanRunAgain`.

**Cost.** Eight bytes for each request in a pending mark. A rule of feature version 2. Speed not measured.
