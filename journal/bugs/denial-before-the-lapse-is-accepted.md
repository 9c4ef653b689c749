# A denial before the lapse was accepted

- **Script.** `zones__denial_before_the_lapse_is_accepted`
- **Found by** the zones tester (a model).
- **How it showed.** `resolve --expired` waited for a resend that took effect, and then succeeded.
- **Cause.** `ResolutionGate` queued a denial for up to 7 s, although the operator's check preceded that wait.
- **Fix.** A denial gets 409 at once if an attempt has not lapsed or a send is in flight, and also if a send starts while it waits for a lookup. Resends pause until it is repeated.
- **Test.** `ResolutionTest.refusesADenialThatArrivesDuringASend`
- **Cost.** An operator has to repeat more denials.
