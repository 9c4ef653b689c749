# Nested sets took time that doubled with each level

- **Script:** `json__nested_sets_take_exponential_time`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** An event of 1 kB with 40 levels hung its handler. No release had it.
- **Cause:** [Sorting a set](repeated-event-with-set-gets-409-after-producer-restart.md) wrote each element to JSON for its sort key, which sorted the nested sets again.
- **Fix:** [`SortKeys`](set-element-with-currency-map-parks-stream.md) does not sort nested sets, but puts the written JSON in a canonical order.
- **Test:** `SetOrderTest.writesAnElementOnceForEachSetAroundIt`, seen to fail without the fix.
- **Cost:** An object is written once for each sorted set around it.
