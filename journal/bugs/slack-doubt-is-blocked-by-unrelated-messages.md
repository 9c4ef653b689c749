# Unrelated messages blocked a Slack doubt

- **Script.** `connectors__slack_doubt_is_blocked_by_unrelated_messages`
- **Found by** the connectors tester (a model).
- **How it showed.** An emoji matched every bot message, words matched as substrings, and a similar message hid the key on the next page.
- **Cause.** Loose matching, and a return at the first candidate.
- **Fix.** Whole words are compared, a text without words matches only symbols, and only the time of the send counts. The cursor carries a candidate to the end of the scan.
- **Test.** `VendorConnectorsTest.slackComparesWholeWords` and `slackReadsOnAfterASimilarMessage`
- **Cost.** None known; not measured.
