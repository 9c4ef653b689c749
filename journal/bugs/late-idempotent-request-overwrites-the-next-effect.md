# A late idempotent request overwrote the lane's next effect

- **Script.** `connectors__late_idempotent_request_overwrites_the_next_effect`
- **Found by** the connectors tester (a model).
- **How it showed.** A timed-out PUT of `basic` took effect after the next obligation had written `pro`. Both were fulfilled.
- **Cause.** Only `repeatable` held a lane. Idempotence lasts only until the next write to the resource.
- **Fix.** The connector marks a reply that reports only a state, and such a fulfilment holds the lane until the open attempts lapse. That also covers a `rest` lookup without `{key}` and the lookup of reviewers. With an archive, the successor waits until the outcome is archived. `idempotent: true` requires `request_lifetime`. For a stored provider without it, the hold lasts half of `key_retention`, or until it is declared. See [the design](../replies-that-prove-less.md).
- **Not done, or wrong at first.** With keys and no `request_lifetime`, a lookup without `{key}` at first held nothing, because the hold would last for hours. See [its own fix](state-lookup-with-keys-lets-a-late-request-overwrite.md).
- **Test.** `StateReplyTest`, `RestConnectorTest.successOfAnIdempotentOperationReportsOnlyAState`
- **Cost.** After an unanswered request the lane waits for `request_lifetime`. A configuration with `idempotent: true` and no `request_lifetime` is refused. Two fields, from feature version 4.
