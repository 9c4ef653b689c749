# The feed of a prefix without retention got 410

- **Source:** `retention__feed_of_kept_prefix_gets_410`. Found by the tester of retention (a model).
- **Symptom:** a reader of `invoice-` got 410 after outcomes of `log-` were trimmed.
- **Cause:** a deleted chunk of the outcome log left only one bound for the whole partition.
- **Fix:** `DeletedOutcomeBounds` keeps one bound for each prefix of a rule, with the streams whose longest prefix that is. One bound for each *matching* rule would not do: with a rule for all streams and an exception, the empty prefix overlaps every request. A new prefix inherits its bound, and a removed one passes its own on, so a change of the rules hides no deletion. Erased streams raise no bound. The filters `provider`, `processor` and `outcome` still do not narrow the bound: such a reader is more than a retention behind on streams that it selects, and the 410 says that it *may* have missed an outcome. The tester of these fixes (a model) found that a removed rule's bound then reached every prefix without a rule (`feeds__kept_prefix_gets_410_after_another_rule_is_removed`). It now stays, until there are 512 bounds.
- **Test:** `TrimmedFeedTest.readerOfAKeptPrefixIgnoresTheDeletedChunksOfOthers`. `deletedChunksOutlastAChangeOfTheRules` guards against the unsafe fix.
- **Cost:** the same rule, and at most 768 small entries in `RetentionState`. Chunks that 0.4.0 deleted keep their one bound.
