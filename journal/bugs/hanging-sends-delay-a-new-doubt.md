# A trickle of hanging sends delayed each new doubt of its stream

- **Found by:** the tester of the stream breaker's fixes (a model), as a lead. `StreamBreakerTest` reproduced it.
- **How it showed:** Ten minutes into the trickle, a healthy target whose first send failed got no resend for 300 s.
- **Cause:** Doubts are probed one at a time in order, and each hanging send added one.
- **Fix:** A first send that passed as a probe and ended in doubt gets one more call. After a second failure it queues as before.
- **Wrong at first:** Counting that call as the doubts' probe starved the queue.
- **Test:** `StreamBreakerTest.doubtIsResentDuringATrickleOfHangingSends`
- **Cost:** A probe by a first send can take two calls.
