# A repin after the resume missed attempts in flight

- **Script:** `restore__repin_after_resume_misses_attempts_in_flight`. **Found by** the tester of the operator's tools (a model). No release had it.
- **How it showed:** After a token's renewal and a resume, `providers repin` exited with 0, but 6 of 300 restored charges stayed `outdated_settings`.
- **Cause:** Such an obligation commits an attempt that fails without a request. That stores its pin, which the confirmation no longer reaches, and until the evidence was committed it was not listed for a repin either.
- **Fix:** An obligation with an open forgotten attempt and outdated settings is listed, also if it has a later attempt, unless its provider has accepted it.
- **Test:** `ForgottenCredentialsTest.obligationWhoseFirstAttemptIsInFlightIsListedForARepin`.
- **Cost:** `providers repin` also moves a restored doubt whose calls still work with the earlier settings, as it did during a pause.
