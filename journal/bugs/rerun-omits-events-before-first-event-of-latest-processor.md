# A rerun silently omitted events before a `LATEST` processor's first event

- **Script:** `upgrade__rerun_omits_events_before_first_event_of_latest_processor`. `PREVIOUS_LAUNCHER` is that of 0.1.0.
- **Found by:** the tester of the clients (a model). 0.2.0 has it too.
- **How it showed:** A version added a type, and was run again over streams of 0.1.0. Two of three invoices were neither charged nor listed.
- **Cause:** The selection began at the upper [bound of the registration](latest-rebuild-folds-event-before-registration.md), which only a rebuild lowered. After one, it accepted undecided events, so a retry of the park recorded their obligations.
- **Fix:** The selection searches for the lower bound itself, over several pages if need be, and refuses each undecided event as `may_precede_registration`. After the decision, another rerun accepts it.
- **Rejected:** Accepting the event and letting the park decide. One bulk retry would then cause effects for events from before the registration, which another processor may have caused.
- **Test:** `DeployTest.rerunRefusesAnUndecidedEventUntilTheDecision` and `rerunListsTheUndecidedEventsOfAStreamWithoutACheckpoint`, seen to fail without the fix.
- **Cost:** One refusal and one field of the page token. No replicated rule changes. A stream in which a rerun accepts nothing needs a new `stateVersion` to park for the decision. Speed not measured.
