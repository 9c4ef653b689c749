# A restored doubt was looked up only at a former URL

- **Script:** `operator__restore_repeats_effect_of_doubt_at_former_url`
- **Found by:** the operator tester (a model)
- **How it showed:** `absent` from there led to a second effect at the current URL.
- **Cause:** The forgotten history had closed the doubt and sent with the current settings.
- **Fix:** The key window also closes if the pinned settings differ from the current ones.
- **Test:** `ForgottenHistoryTest.absenceAtAFormerUrlDoesNotAllowASendToTheCurrentOne`.
- **Cost:** Feature version 2. Such a doubt ends as `outcome_unknown`.
