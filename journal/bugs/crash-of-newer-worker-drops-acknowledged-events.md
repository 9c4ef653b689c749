# A crash of the newer workers dropped acknowledged events

Script: `leads__crash_of_newer_worker_drops_acknowledged_events`. Found by the tester of the leads (a model).

**How it showed.** A SIGKILL of version 2 during a rolling deploy left 10 of 12 invoices uncharged, with `skip_undeclared` records.

**Cause.** Five seconds without the higher version count as a rollback, and `DeliveryReader` then moved the cursor over the events of its types. Two siblings:
an outcome that only the newer version follows was not even recorded, and the return of an intermediate version cleared the rolled-back types.

**Fix.** A delivery ends before a record that only a rolled-back version declares, and the dispatcher parks the stream there. It continues when that version
returns, after a skip, or when a still higher version is registered. `ProcessorDeployment` keeps each rolled-back version until the registration reaches it.
Records of parking and of operators' actions never park a stream, or each skip would park it again.

**Rejected.** Delivering such events late breaks the stream's order. A longer delay only moves the limit.

**Test.** `RolledBackTypeTest`. `DeployChecker` now refuses a commit that passes such an event (mutant `ROLLBACK_PASSES_NEWER_TYPES`), and the simulated
operator confirms a rollback once the faults end. Five tests asserted the loss, and now assert the wait: `DeployTest.countsTheEventsThatARollbackPassesOver`,
three of `KitDeployTest`, and `DeclarationChangeIT.codeGetsTheTypesThatItDeclares`.

**Cost.** Availability: after an intended rollback, streams with an event of a newer type are parked until an operator acts. Two fields of feature version 2;
before that version, parking takes four tries. Speed not measured.
