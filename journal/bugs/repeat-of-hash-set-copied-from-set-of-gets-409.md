# The repeat of a HashSet that was filled from Set.of gets 409 (open)

- **Script:** `json__repeat_of_hash_set_copied_from_set_of_gets_409`, expected to fail
- **Found by:** the second tester of the deploy fixes (a model).
- **How it shows:** 7 of 7 repeats by a restarted producer get 409, as on 0.2.0.
- **Cause:** `SetOrder` keeps the order of a `HashSet` with stable hash codes, but the elements of one bucket are in the order of their insertion.
- **Not tried:** sorting it, which gives 409 for the repeats of events that 0.2.0 stored.
