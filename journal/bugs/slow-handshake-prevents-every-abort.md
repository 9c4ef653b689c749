# A slow handshake prevents every abort (open)

- **Found by:** the tester of the effects' fixes (a model), with `connectors__slow_handshake_prevents_every_abort`. 0.2.0 sends such a provider nothing.
- **How it shows:** Every handshake takes over half of `call_timeout`. A cancelled job gets lookups but no abort, and runs on.
- **Cause:** An abort that ends as `not_sent` counts as unanswered, so a lookup follows and takes [the late connection](slow-handshake-prevents-every-send.md). The next abort again has none.
- **No fix was tried.** Repeating an unsent abort would end this. But after a long outage the first call must be a lookup, because a late abort can bar a key whose effect the provider has forgotten.
- **Test:** `SlowHandshakeTest`, which is expected to fail, and passes if the first abort has a connection. That is chance on real processes, so the script sometimes passes, and is not in `open-bugs.txt`.
