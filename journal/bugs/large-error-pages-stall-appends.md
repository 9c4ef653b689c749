# Redacting large error pages stalled appends

- **Script:** `connectors__large_error_pages_stall_appends`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** 24 pages of 6 MB held an event loop for 8 s.
- **Cause:** The whole body was searched for every escape of every encoding, and only then cut.
- **Fix:** Only 128 KiB are searched. The last 64 KiB of the result are dropped, since the cut may have split a secret.
- **Test:** `ReplyBodyTest.redactsOnlyTheStartOfALongMessageAndKeepsNoPartOfASecret`.
- **Cost:** None known.
