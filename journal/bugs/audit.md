# Bugs found by the audit

| Bug | Found by | Fix |
|---|---|---|
| A 429 promises that nothing was stored, but could follow a stored append. A node repeats an append whose leader did not answer, and passed on the next leader's overload refusal. A client that then gave up, or sent the request under a new id, got an effect that it did not expect | Reading the router against the status table of `docs/http-api.md`; reproduced in `PartitionRouterTest` | 503 once an earlier attempt may be stored |
