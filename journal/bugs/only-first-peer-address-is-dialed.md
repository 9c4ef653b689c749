# Only the first address of a peer's name was dialed

- **Found by** a model that read the source.
- **Symptom:** not shown on real processes. A peer that listens on the second address of its name could never be dialed.
- **Cause:** `new InetSocketAddress` keeps one address.
- **Fix:** failed attempts move on to the next address.
- **Test:** `RedialTest.triesEachAddressOfANameInTurn`.
- **Cost:** none.
