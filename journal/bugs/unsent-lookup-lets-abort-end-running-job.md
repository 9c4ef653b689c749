# An unsent or unfinished lookup let an abort end a running job

- **Found by:** `bin/simulate seeds 0 100000`, in seed 58465. No release had it.
- **How it showed:** A new leader took over a doubt in the last eighth of the abort's retention. Its first lookup ended as `not_sent`, and 38 ms later it aborted pending work, which a lookup would have shown. The outcome `declined` was true, but needless.
- **Cause:** The product, not the checker. [Near the end of the retention](throttled-lookup-lets-abort-end-running-job.md) the start of any lookup sufficed, also of one that was never sent, had further pages, or only tried changed settings.
- **Fix:** The abort needs the last call with the pinned settings to be a lookup that was sent and has ended. Lookups and aborts go to the same host, so an abort has no better chance of a connection.
- **Wrong at first:** With only the rule for `not_sent`, the same seed aborted after the first page of a later lookup. With a second exception for that, seed 8394 aborted after a lookup in another account. One positive condition replaced them.
- **Test:** `EvidenceRetentionTest.unsentOrUnfinishedLookupAllowsNoAbortNearTheEndOfTheRetention`, `lookupInAnotherAccountAllowsNoAbortNearTheEndOfTheRetention` and `SimulationTest.justifiesAnAbortAfterTheKeyWindow`. The checker is unchanged.
- **Cost:** If the provider becomes reachable for just one call before the retention ends, that call is a lookup, and the doubt can end as `outcome_unknown`.
