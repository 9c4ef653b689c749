# A success page that mentions a state never settles (open)

- **Found by:** the effects tester (a model), with `connectors__success_page_that_mentions_a_state_never_settles`. 0.2.0 fulfils it.
- **How it shows:** A provider with only keys answers 200 with `<p>Order saved. City: Austin, state: TX</p>`. The request is resent, stays in doubt and blocks its lane.
- **Cause:** `SuccessBodies.STATE_FIELD` matches an unquoted `, state:` in the text of a page, since [the fix for a state between tags](unlisted-state-between-tags-is-fulfilled.md).
- **Failed attempt:** On a page without a `{`, `, state:` counted as prose unless a quote or a word for a failure followed. That [fulfilled refused work](failure-state-in-markup-text-is-fulfilled.md), and was undone.
- **Why no rule by the value is safe:** `, state: TX` after a success and `, state: KO` after a refusal differ only in a word that the contract does not define, and each resend replays it. A doubt is true for both, and `fulfilled` is not.
- **Test:** The script, which is expected to fail.

## A listed state in a body that is no strict JSON

A lead of a tester (a model): `{"state":"ok","a":NaN}` stayed in doubt whatever `applied_states` listed, because the lenient parser accepted only `applied`.
Without a lookup, it now accepts the listed states, as for strict JSON. `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect` has rows for it.
