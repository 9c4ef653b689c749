# A copy was resent after its original was found fulfilled

- **Script:** `core__copy_is_resent_after_original_is_found_fulfilled`
- **Found by:** the core tester (a model).
- **How it showed:** The finding arrived during the copy's call, which then got 429. The copy was sent again, so there were two charges.
- **Cause:** The finding withdrew the copy only if the contract could prove absence.
- **Fix:** It always withdraws it.
- **Not done:** A deferred withdrawal would keep resending a copy in doubt, which resolves the doubt by a certain duplicate.
- **Test:** `LaterFindingTest.copyIsNotSentAgainAfterItsOriginalIsFoundFulfilledDuringItsCall`
- **Cost:** With only keys, such a copy in doubt blocks its lane until `doubt_timeout` or a resolution, and ends as `outcome_unknown`.
