# More than eight first sends waited for hanging probes

- **Found by** the tester of the effect rules' fixes (a model), as a lead. No release had it.
- **How it showed.** Behind an open stream breaker, twenty sends to healthy targets waited for the hanging calls.
- **Cause.** With more than eight waiting, a first send was every eighth probe, and each probe took a whole `call_timeout`.
- **Fix.** They wait for no other probe. The first eight and the last eight of a backlog start at each interval, and the others at every eighth. One reply releases all.
- **What remains.** Nothing tells an untried healthy target from an untried hanging one, so it waits for its turn. Trying all at once is what [took the other streams' permits](hanging-targets-delay-other-streams.md).
- **Test.** `StreamBreakerTest.manyFirstSendsDoNotWaitForHangingProbes`
- **Cost.** Eight more doubts for a failing stream, and then at most one every 2 s, falling to one every 40 s.
