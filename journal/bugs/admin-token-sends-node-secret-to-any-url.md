# An admin token can send a node's secrets to any URL (open)

- **Source:** known bug 30, reproduced by a model with `access__admin_token_sends_node_secret_to_any_url`.
- **Cause:** a provider's configuration pairs any `file:` or `env:` reference with any URL, and the API accepts one from each admin token without a prefix.
- **Considered:** requiring the root token for a new pair, or a list of allowed references on each node, breaks the documented `providers set-account` with a scoped token. Refusing only the node's own files leaves every provider's secret. Neither was built.
