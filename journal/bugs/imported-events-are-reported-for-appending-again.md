# The remedy for passed-over events charged imported ones

Script: `leads__imported_events_are_reported_for_appending_again`. Found by the tester of the leads (a model).

**How it showed.** Five imported invoices were reported as `skip_undeclared`, and appending them again, as the manual said, charged them.

**Cause.** Neither the record nor the manual told imported events apart.

**Fix.** After a rollback, an imported event waits for its version like any other, so the state gets it. If a deploy passes over some, the record says how many
were imported. The manual's remedy is now `rerun`, which never runs them.

**Test.** `RolledBackTypeTest.reportsWhichPassedEventsWereImported`.

**Cost.** A rule of feature version 2. Speed not measured.
