# The conformance suite failed a lookup that answers `untraceable`

- **Script:** `connectors__conformance_suite_fails_an_untraceable_lookup`. **Found by** a tester of the effects' fixes (a model). A regression of [the fix for deleted messages](deleted-slack-message-is-posted-again.md), never released.
- **How it showed:** The `slack` connector failed the suite with its default settings.
- **Cause:** The lookup of an unsent key had to answer `absent`. The fix had left that check as it was, and ran the suite only with `messages_never_deleted`.
- **Fix:** Without keys it may also answer `untraceable`. The lookup of a sent key must still find it.
- **Tests:** `ConformanceTest.slackConformsIfMessagesCanBeDeleted` and `failsAnUntraceableLookupOfAnUnsentKeyIfTheProviderHasKeys`.
- **Cost:** None.
