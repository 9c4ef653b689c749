# A GitHub page over 8 MiB proved no absence

- **Found by:** the tester of the connectors' fixes (a model), as a lead.
- **How it showed:** 50 pull requests with descriptions of 65,536 three-byte characters were abridged, so the lookup never ended.
- **Cause:** An abridged body may have lost the key, and the page size was 50.
- **Fix:** Pages have 25 entries. A committed cursor still counts pages of 50, with a `+` for the second half, so a leader of 0.2.0 repeats entries and skips none. That was checked by reading its parser.
- **Test:** `VendorConnectorsTest.githubReadsPastAPageOfLargePullRequests` and `githubCursorCountsPagesOfFifty`
- **Cost:** Up to twice the requests if over 25 pull requests are in range. 25 descriptions that consist of JSON escapes can still exceed the limit.
