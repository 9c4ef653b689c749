# A success page that mentioned a state never settled

- **Found by:** the effects tester (a model), with `connectors__success_page_that_mentions_a_state_never_settles`. No release had it.
- **How it showed:** A provider with only keys answered 200 with `<p>Order saved. City: Austin, state: TX</p>`. The request was resent, stayed in doubt and blocked its lane.
- **Cause:** `SuccessBodies.STATE_FIELD` matched an unquoted `, state:` in the text of a page, since [the fix for a state between tags](unlisted-state-between-tags-is-fulfilled.md).
- **Fix:** A field needs an object. If a page has no `{` outside its scripts, styles and tags, `, state:` is prose, unless a quote or a word for a failure follows.
- **Rejected:** Ignoring the unquoted form everywhere would fulfil `<pre>{id: 1, state: "rejected"}</pre>`. Matching braces fails on a `}` in a string.
- **Test:** Rows of `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`
- **Cost:** A 200 with `<p>Order 7, state: bounced</p>` is fulfilled, like any other page that denies the effect only in prose. A page with both `, state:` and a brace in its text, or in an attribute that contains `>`, still stays in doubt.

## A listed state in a body that is no strict JSON

A lead of a tester (a model): `{"state":"ok","a":NaN}` stayed in doubt whatever `applied_states` listed, because the lenient parser accepted only `applied`.
Without a lookup, it now accepts the listed states, as for strict JSON. The same test has rows for it.
