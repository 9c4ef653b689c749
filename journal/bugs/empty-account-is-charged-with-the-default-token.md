# An empty account was charged with the default token

- **Script.** `kits__empty_account_is_charged_with_the_default_token`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** In Python and TypeScript, an obligation for the account `""` went to the platform's own account.
- **Cause.** The protocol reads an empty text as an absent one, and only Java refused it.
- **Fix.** Both refuse an empty account, supersede key and tag. TypeScript also refuses a null account.
- **Test.** `test_an_empty_option_of_an_obligation_is_refused`, and "an obligation with" in `worker.test.ts`
- **Cost.** Code that passes an empty text for "none" now fails its event.
