# A success page that mentions a state never settles (open)

- **Found by:** the effects tester (a model), with `connectors__success_page_that_mentions_a_state_never_settles`. 0.2.0 fulfils it.
- **How it shows:** A provider with only keys answers 200 with `<p>Order saved. City: Austin, state: TX</p>`. The request is resent, stays in doubt and blocks its lane. An attribute with both `=>` and `, state:` does the same.
- **Cause:** `SuccessBodies.STATE_FIELD` matches an unquoted `, state:` in the text of a page, since [the fix for a state between tags](unlisted-state-between-tags-is-fulfilled.md).
- **No fix was tried.** Ignoring that form would also fulfil `<pre>{id: 1, state: "rejected"}</pre>`, which is worse than a doubt.
- **Test:** The script, which is expected to fail.
