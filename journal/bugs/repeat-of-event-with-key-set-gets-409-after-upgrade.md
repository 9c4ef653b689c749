# After a client upgrade, the repeat of an event with a map's key set got 409

- **Script:** `json__repeat_of_event_with_key_set_gets_409_after_upgrade`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** 0.2.0 had stored `HashMap.keySet()` in hash order, and the new client sorted it.
- **Cause:** Only a `HashSet` itself counted as having the same order in every JVM.
- **Fix:** So do the views of `HashMap`, `ConcurrentHashMap` and `TreeMap`, also with lists, entries and `java.time` values as elements.
- **Test:** `SetOrderTest.keepsTheOrderOfViewsThatAreTheSameInEveryJvm`, seen to fail without the fix.
- **Cost:** An unmodifiable view still hides what it wraps, as the changelog says.
