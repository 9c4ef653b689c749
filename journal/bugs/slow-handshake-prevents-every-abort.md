# A slow handshake prevented every abort

- **Found by:** the tester of the effects' fixes (a model), with `connectors__slow_handshake_prevents_every_abort`. 0.2.0 sends such a provider nothing.
- **How it showed:** Every handshake takes over half of `call_timeout`. A cancelled job got lookups but no abort, and ran on.
- **Cause:** An abort that ended as `not_sent` counted as unanswered, so a lookup followed and took [the late connection](slow-handshake-prevents-every-send.md). The next abort again had none. In the other phase, the lookups were lost.
- **Fix:** An unsent call that follows a sent one leaves the order of aborts and lookups unchanged, so it is repeated once, without a backoff.
- **First version:** It kept the backoff, and the script still failed 2 of 8 runs, against 4 of 8 before: the pool's spare connection is missing for part of each cycle. It now passed 12 of 12.
- **Rejected:** Repeating every unsent abort. The first call after a long outage would then always be an abort, which can bar a key whose effect the provider has forgotten. Now the calls of an outage alternate as before.
- **Test:** `SlowHandshakeTest`, with both phases, for accepted and for doubtful work. The script uses the real pool, where the phase is chance, so it also passes at times without the fix.
- **Cost:** One more unsent call at the start of an outage. Not measured.
