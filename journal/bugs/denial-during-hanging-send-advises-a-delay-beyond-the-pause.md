# A denial during a hanging send advises a delay beyond the pause (open)

- **Found by:** the effects tester (a model), with `effects__denial_during_hanging_send_advises_a_delay_beyond_the_pause`.
- **How it shows:** An operator denies an effect while its send hangs, under a contract with `request_lifetime`. The 409 says "Try again in 611 s", but the obligation is sent again after 45 s.
- **Cause:** While the call is open, `LapseClock.readLapses` assumes `max_sender_pause`, and the 409 reports that. The end of [the pause](keyless-resends-postpone-a-denial-without-end.md) is computed again when the call ends.
- **No fix was tried.** While the leader's own call is in flight, the 409 could advise the end of `call_timeout` plus the lapse.
- **Test:** The script, which is expected to fail.
