# A repin after the resume released only the head of each restored lane

- **Script:** `restore__repin_after_resume_releases_only_head_of_lane`. **Found by** a tester of the effect fixes (a model).
- **How it showed:** After a token's renewal, a lane of three restored obligations needed three `providers repin` commands.
- **Cause:** An obligation was listed for a repin only during a pause or after a failed call, and one behind the head has made no call.
- **Fix:** A restored obligation that was not sent since the recovery is listed whenever its secret or settings are outdated.
- **Test:** `ForgottenCredentialsTest.obligationBehindTheHeadIsListedForARepinAfterTheResume`.
- **Cost:** None known.
