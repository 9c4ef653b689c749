# Without keys, resends postponed a denial without end

- **Script:** `effects__keyless_resends_postpone_a_denial_without_end`
- **Found by:** the tester of [the fix for keys](resends-postpone-a-denial-without-end.md) (a model).
- **How it showed:** The obligation was sent again when its attempt lapsed, so each repeated `resolve --expired` got 409.
- **Cause:** The proving lookup closes the attempts, and `StepPlanner` derived the pause from the lapse of an open one. An obligation without a doubt also accepted no finding.
- **Fix:** `HeadProgress` keeps the end of the pause. From feature version 2, a denial applies if the last evidence is the absence that ended the doubt.
- **Not done:** Pausing the lookup too would keep the doubt, but hide an effect that disproves the denial.
- **Test:** `ResolutionTest.pausesAKeylessResendAfterTheLookupThatProvesAbsence` and `refusesAFulfilmentAfterTheLookupThatProvesAbsence`
- **Cost:** A denial that is not repeated delays one resend by 30 s.
