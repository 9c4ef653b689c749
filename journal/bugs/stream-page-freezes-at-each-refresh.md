# The console's stream page froze at each refresh

- **Script:** `console__stream_page_freezes_at_each_refresh`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** 50 events with 2,500 ids each took 5.5 s of CPU time in 10 s. No release had it.
- **Cause:** Each JSON string had a `bdi` element, and `patchChildren` copied a list for each child.
- **Fix:** Only strings with right-to-left characters get one. The script then measured 0.09 s.
- **Test:** `only strings that run from right to left get an element of their own` in console.test.ts, seen to fail without the fix.
- **Cost:** none known.
