# A repeated bulk page could answer 429 after it had changed something

- **Found by:** a tester of the operator's tools (a model), by reading. No script.
- **How it showed:** In a test, the router repeated a page whose leader had not answered, and passed on the next leader's 429, which promises that nothing was stored.
- **Cause:** Only an append counted as possibly stored.
- **Fix:** So does a bulk page that is no dry run, so the answer is 503.
- **Unchanged:** The 409 of a rerun whose version was replaced. It can always follow earlier pages, and says to request the rerun again.
- **Test:** `PartitionRouterTest.answersOverloadedToARepeatedBulkPageOnlyForADryRun`, seen to fail without the fix.
- **Cost:** None.
