# Expired records stayed without a blocker

- **Source:** `retention__expired_records_stay_without_a_blocker`. Found by the tester of retention (a model).
- **Symptom:** after a late outcome, expired records stayed for another retention period, with `trim_blocker` null.
- **Cause:** `TrimRules.findObligationHold` reported the outcome's age as the obligation's own.
- **Fix:** the blocker `recent_outcome`. An outcome that expires before the obligation's own trim is due is no blocker, and that trim keeps its time. Otherwise nearly every busy stream would count as blocked. The records have to stay, because the feed and findings read the obligation.
- **Test:** `RetentionTest.openObligationStaysAndSoDoesOneWithARecentOutcome`, which had asserted the wrong count of 0.
- **Cost:** `Rule.RECENT_OUTCOME_BLOCKERS`, and a new value of `trim_blocker`.
