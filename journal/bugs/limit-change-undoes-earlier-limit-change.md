# A limit change undid an earlier one

Script: `history__limit_change_undoes_earlier_limit_change`.

- **Found by** the tester of recorded histories (a model).
- **How it showed.** A change of the concurrency, through another node, restored the old rate.
- **Cause.** The route merged the request with its node's copy of the metadata.
- **Fix.** The command says which half it leaves alone, and the state machine merges. The route also reads the current metadata, for clusters that are still upgrading, and so does `set-account`.
- **Test.** `ProviderUpdaterTest.changesOfTheTwoHalvesOfALimitKeepEachOther`. The test uses a changed interface, so it was seen to fail with the new fields switched off.
- **Cost.** Two fields, and one more round trip for each change.
