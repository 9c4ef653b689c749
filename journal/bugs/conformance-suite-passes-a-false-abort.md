# The conformance suite passed a false abort

- **Script.** `connectors__conformance_suite_passes_a_false_abort`
- **Found by** the connectors tester (a model).
- **How it showed.** A provider that answers `aborted` and then finishes the work passed.
- **Cause.** No check aborted unfinished work.
- **Fix.** `abort_before_settlement` does. The suite also resends unfinished and declined work, and sends one key twice at once.
- **Not done, or wrong at first.** Its lookups still get no `sendAges`.
- **Test.** `ConformanceTest.failsAnAbortThatDeniesUnfinishedWork`
- **Cost.** The suite waits for two more settlements.
