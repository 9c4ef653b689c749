# Without a lookup, a pending job could be resolved as expired

- **Script:** `core__pending_job_without_lookup_is_resolved_as_expired`. **Found by** the core's tester (a model), and by the clients' tester with `effects__resolve_expires_pending_job_without_lookup`. 0.2.0 has it too.
- **How it showed:** The provider answered every send with `pending`, and `resolve --expired` got 200.
- **Cause:** The guard required `accepted`, which `pending` sets only if the contract has a lookup.
- **Fix:** From feature version 2, a listed `pending` reply also refuses a denial. The list of 16 replies keeps the last such one, so no new field is needed, and doubts from 0.2.0 are covered. `outcome_unknown` stays allowed, and a finding can follow it as a note.
- **Not changed:** A 2xx with a `state` of the provider's own can also report a failure, so an operator may still deny it after the lapse.
- **Test:** `PendingWithoutLookupTest.refusesADenial*`.
- **Cost:** Denying such a job takes two requests.
