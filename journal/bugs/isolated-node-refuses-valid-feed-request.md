# An isolated node refused valid feed requests

- **Found by:** a tester of the operator's tools (a model), by reading. No script.
- **How it showed:** In a test, a node without a majority answered 409 to a cursor from a later recovery, and 400 to a provider that it did not know. A consumer that obeys the 409 gets its outcomes again.
- **Cause:** Both were judged by the node's own copy of the metadata.
- **Fix:** Such a node answers 503, as it does for a scoped token.
- **Test:** `RecoveryHistoryTest.isolatedNodeRefusesNoCursorOrNameThatItMayHaveMissed`, seen to fail without the fix.
- **Cost:** A node learns of its isolation only after 3 s, and can still refuse until then.
