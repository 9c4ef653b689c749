# An admin token can send a node's secrets to any URL

- **Source:** known bug 30, reproduced by a model with `access__admin_token_sends_node_secret_to_any_url`.
- **Cause:** a provider's configuration pairs any `file:` or `env:` reference with any URL, and the API accepted one from each admin token without a prefix.
- **Fix:** a scoped token's command is refused if its result has a URL that gets a secret and got none before (`SecretUrlRules`). The rule compares the states before and after the command, when it is applied.
  A check of the request alone would miss an account that an earlier `set-account` left, which inherits a changed URL, and two requests that race.
- **Rejected:** requiring the root token for each new pair of reference and URL breaks the documented `set-account` for a new tenant with a scoped token. Refusing only the node's own files leaves every provider's secret.
- **Test:** `SecretUrlTest`, which got 200 instead of 403 without the fix.
- **Cost:** a new provider with a secret, or its new URL, needs the root token or a node's file. The rule holds from feature version 2. A scoped token can still name any secret for a URL that root has trusted with one.
