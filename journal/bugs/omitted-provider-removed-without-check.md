# A provider with open obligations could be removed

- **Found by** a tester (a model), in the source.
- **How it showed.** It was added between the check of `providers apply` and its commit, or the node's copy lacked it.
- **Cause.** The check read the local copy, and the state machine removed whatever was omitted by then.
- **Fix.** The check reads the current metadata, and the command lists what it may remove. Any other removal gets 503.
- **Test.** `ProviderUpdaterTest.keepsAProviderWithOpenObligationsThatWasAddedMeanwhile`. The test uses a changed interface, so it was seen to fail with the new fields switched off.
- **Cost.** One field, from feature version 2, and one round trip.
