# `wait=settled` ignored an event that was sent to the same stream

- **Source:** `leads__settled_wait_ignores_event_sent_to_own_stream`. Found by the tester of leads (a model).
- **Symptom:** the answer was `settled` while a charge that the event had caused was open.
- **Cause:** `CauseScan` followed no received event. Its root is the id of its chain, and no offset.
- **Fix:** a wait follows the chain id that is recorded in each sent event's obligation. That also covers what the received event emits, which following the event's id would have missed, and no client can set it. An event that returns through another stream is followed only if it has arrived: a leader cannot know that another stream's processor will answer. The guide says so.
- **Test:** `WaitTest.settledFollowsAnEventThatIsSentToTheSameStream`.
- **Cost:** 160 bytes of the waits' budget for each chain.
