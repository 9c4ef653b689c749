# A Slack text within the limit was invalid

- **Script.** `connectors__slack_text_within_limit_fails_as_invalid`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** 3,990 characters with emoji counted as 4,010.
- **Cause.** `String.length` counts UTF-16 units.
- **Fix.** Code points are counted. Slack documents the limit in characters; how it counts was not verified on the service.
- **Test.** `VendorConnectorsTest.slackCountsAnEmojiAsOneCharacter`
- **Cost.** None known; not measured.
