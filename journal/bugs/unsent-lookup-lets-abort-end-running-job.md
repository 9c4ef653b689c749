# An unsent or unfinished lookup let an abort end a running job

- **Found by:** `bin/simulate seeds 0 100000`, in seed 58465. No release had it.
- **How it showed:** A new leader took over a doubt in the last eighth of the abort's retention. Its first lookup ended as `not_sent`, and 38 ms later it aborted pending work, which a lookup would have shown. The outcome `declined` was true, but needless.
- **Cause:** The product, not the checker. [Near the end of the retention](throttled-lookup-lets-abort-end-running-job.md) the start of any lookup sufficed, also of one that was never sent or had further pages.
- **Fix:** A lookup that ends as `not_sent` is repeated, and one with further pages is continued. Lookups and aborts go to the same host, so an abort has no better chance of a connection.
- **Wrong at first:** With only the rule for `not_sent`, the same seed aborted after the first page of a later lookup.
- **Test:** `EvidenceRetentionTest.unsentOrUnfinishedLookupAllowsNoAbortNearTheEndOfTheRetention` and `SimulationTest.justifiesAnAbortAfterTheKeyWindow`. The checker is unchanged.
- **Cost:** If the provider becomes reachable for just one call before the retention ends, that call is a lookup, and the doubt can end as `outcome_unknown`.
