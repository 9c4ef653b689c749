# The conformance suite failed `http` with an abort and no lookup

- **Script:** `connectors__conformance_suite_fails_http_with_abort_and_no_lookup`. **Found by** the clients' tester (a model). A regression, never released.
- **How it showed:** `foreign_responses` refused `PENDING` for a 202, whatever the provider did.
- **Cause:** The connector reads a 202 as pending under `abort` alone, as the manual says. The suite still allowed that only with a lookup.
- **Fix:** The suite allows `PENDING` and `INCONCLUSIVE` for a success status if the contract has a lookup or an abort.
- **Not changed:** By reading, the suite still refuses a provider whose ordinary send is `PENDING` under a contract without a lookup, and an abort of unfinished work that answers `UNKNOWN`.
- **Test:** `ConformanceTest.httpConformsWithAnAbortAndNoLookup`.
- **Cost:** None at run time.
