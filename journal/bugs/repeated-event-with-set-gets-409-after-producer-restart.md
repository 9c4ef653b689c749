# A repeated event with a set got 409

- **Script:** `clients__repeated_event_with_set_gets_409_after_producer_restart`
- **Found by:** the client tester (a model)
- **How it showed:** In 17 of 21 restarts, a stored event was reported as refused.
- **Cause:** `Set.of` has another order in each JVM, and the order of a JSON array is content.
- **Fix:** A set without an order is sorted by the JSON of its elements. A `HashSet` whose hash codes are the same in every JVM keeps its order, so that events from before the upgrade can still be repeated.
- **Test:** `SetOrderTest`.
- **Cost:** An unmodifiable view of a `HashSet` cannot be told from one of `Set.of`, so it is sorted, and the repeat of such an event from before the upgrade can get 409.
