# Unread responses exhausted direct memory

- **Source:** `access__unread_small_pages_exhaust_direct_memory`. Found by the access tester (a model).
- **Symptom:** 600 unread pages of 750 kB stalled the event loops.
- **Cause:** a page was counted by an estimate that ignores escapes, and not at all below 128 KiB.
- **Fix:** whatever a socket does not take at once, beyond a page's reservation and 8 KiB, takes a second budget and has the transfer timeout. Past it a page gets 429, and any other response closes its connection, since its request may have taken effect.
- **Test:** `RequestLimitsTest.boundsUnreadResponsesByTheirRenderedSize`.
- **Cost:** none known.
