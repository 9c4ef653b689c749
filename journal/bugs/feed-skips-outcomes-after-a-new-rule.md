# The feed skipped outcomes that a new rule had deleted

- **Source:** `retention__feed_skips_outcomes_after_a_new_rule`. Found by the tester of retention (a model).
- **Symptom:** a cursor from before a retention rule got `caught_up` after 100 of 300 outcomes.
- **Cause:** `OutcomeTrims.getExpiryMs` applied the current rule to the past, and so inferred that the outcomes had expired before the first page.
- **Fix:** a partition records when its rules changed, and no expiry precedes that. Rules from an earlier feature version get the time of the upgrade. The trim's time alone would have refused every new reader of a stream that keeps being trimmed. A sibling from the leads: `since` at the epoch counted as no `since`, and omitted trimmed outcomes too. The tester of these fixes (a model) found that the bound of chunks that 0.4.0 had deleted was still trusted (`feeds__cursor_skips_chunks_that_0_4_0_deleted`). The upgrade now raises it to its own time (`readerThatStartedBeforeARuleOfFeatureVersion3GetsAnErrorAfterTheUpgrade`).
- **Test:** `TrimmedFeedTest.readerThatStartedBeforeTheRuleGetsAnError`, and `RetentionApiTest.readersOfTrimmedRecordsGet410AndATailResumesAtTheFirstOffset` for the sibling.
- **Cost:** `Rule.DELETED_OUTCOME_BOUNDS`, and one field. The time is one for all rules, so a reader that passes trimmed outcomes while an unrelated rule changes can get a needless 410.
