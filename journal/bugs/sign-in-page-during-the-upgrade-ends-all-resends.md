# A sign-in page during the upgrade ended all resends

- **Script.** `replies__sign_in_page_during_the_upgrade_ends_all_resends`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** No resend followed the second page.
- **Cause.** The new reply hid the old one in the evidence, and set no flag.
- **Fix.** It sets the flag if the evidence shows an unconfirmed acceptance by the old rule.
- **Test.** Only the script, which needs two releases.
- **Cost.** None.
