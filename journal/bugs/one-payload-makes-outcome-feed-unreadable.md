# One stored value made the feed unreadable for the Java client and the CLI

- **Script:** `clients__one_payload_makes_outcome_feed_unreadable`
- **Found by:** a tester of the clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** After a payload with `1e9999999999`, `surety outcomes` failed for good. So did `processors state` for a number of 1,400 digits, and `read` for data that was nested 999 deep.
- **Cause:** The client read whole responses with the limits that are meant for a producer's input.
- **Fix:** Responses have no limit on numbers, keys or depth. What a tree cannot hold or print again stays in it as raw text.
- **Test:** `CommandFailureTest.printsEveryValueThatANodeStores`, which failed without the fix.
- **Cost:** One more public method, `Json.decodeStoredTree`.
