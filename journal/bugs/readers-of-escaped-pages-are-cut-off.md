# Healthy readers of large pages were cut off

- **Script:** `access__readers_of_escaped_pages_are_cut_off`
- **Found by:** a model tester saw it once, and a model then wrote the script. No release had it.
- **How it showed:** With a heap of 256 MiB, eight fast readers of a 25 MB page lost 39 of 361 connections in mid-response with a prefixed token, and 73 of 604 with the root token.
- **Cause:** The unsent bytes were reserved after the response had started, when the only refusal left is to close. The check before it could race with another event loop, and left out the prefix's share.
- **Fix:** A page of 128 KiB or more reserves both before its first byte, or gets 429. Smaller ones keep the old rule, so that a prefix's large transfer does not refuse its small reads.
- **Test:** `RequestLimitsTest.refusesALargePagePastItsPrefixsShareBeforeItsFirstByte`. Only the script shows the race.
- **Cost:** Not measured.
