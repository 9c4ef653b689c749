# A failure state in the text of a page was fulfilled

- **Found by:** the tester of the effects' fixes (a model), with `connectors__failure_state_in_markup_text_is_fulfilled`.
- **How it showed:** A 200 with `<p>payment: 17, state: denied</p>` was `fulfilled`.
- **Cause:** [An attempt to settle success pages](success-page-that-mentions-a-state-never-settles.md) took every value for prose that a list of failure words lacked.
- **Fix:** That attempt is undone. Any `, state:` in a page's text makes the reply unknown.
- **Test:** Rows of `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`. The attempt's two rows that expected `APPLIED` are gone.
- **Cost:** Such a success page stays in doubt again.
