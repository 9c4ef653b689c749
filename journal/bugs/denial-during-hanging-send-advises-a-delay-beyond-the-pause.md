# A denial during a hanging send advised a delay beyond the pause

- **Found by:** the effects tester (a model), with `effects__denial_during_hanging_send_advises_a_delay_beyond_the_pause`. No release had it.
- **How it showed:** An operator denied an effect while its send hung, under a contract with `request_lifetime`. The 409 said "Try again in 611 s", but the obligation was sent again after 45 s.
- **Cause:** While a sender may be running, `LapseClock.readLapses` assumes `max_sender_pause`, and the 409 reported that. The end of [the pause](keyless-resends-postpone-a-denial-without-end.md) is computed again when the call ends, or when a former leader proves that it has stopped.
- **Fix:** The advised delay is at most `request_lifetime`, `lookup_lag` and 15 s. The pause lasts at least 15 s longer, whenever the sender stops. The 409 also names the worst case.
- **Rejected:** Pausing until the worst case would block the lane for 10 minutes. The end of `call_timeout` is too late if the call ends early, and says nothing of a former leader.
- **Test:** `ResolutionTest.denialDuringAHangingSendSucceedsAfterTheAdvisedDelay`
- **Cost:** If the sender runs for more than another 15 s, the operator gets a further 409.
