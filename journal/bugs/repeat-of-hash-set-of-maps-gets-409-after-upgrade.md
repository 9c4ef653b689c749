# After a client upgrade, the repeat of a HashSet of maps got 409

- **Script:** `json__repeat_of_hash_set_of_maps_gets_409_after_upgrade`
- **Found by:** the tester of the client's and the binding's fixes (a model).
- **How it showed:** 0.2.0 had stored it in hash order, and the new client sorted it.
- **Cause:** Few types counted as having the same hash code in every JVM.
- **Fix:** Maps, sets, optionals, URIs, dates and locales do too. A record with an ignored component does not.
- **Test:** `SetOrderTest.keepsTheOrderOfAHashSetOfOtherStableValues`, seen to fail without the fix.
- **Cost:** Nothing tells whether a class's own `hashCode` is stable, so the changelog names that case.
