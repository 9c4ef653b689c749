# A declined state failed a request that could still arrive

- **Found by** reading, during [the fix for a fulfilled state](state-lookup-with-keys-lets-a-late-request-overwrite.md) (a model). It has no script.
- **How it showed.** With keys and no `request_lifetime`, a send got no answer, and a lookup without `{key}` showed the declined or aborted state of other work. The obligation failed, although its request could still take effect.
- **Cause.** Such a state counted only after the lapse, but without `request_lifetime` no attempt lapses, so the rule was skipped.
- **Fix.** The rule has no exception now. The leader resends, because that reply is about the key. Otherwise the attempts lapse as those of a lane's hold do: after half of `key_retention`, or a `request_lifetime` that is declared later. If the provider has answered a send with `pending`, the request has arrived, so the decline waits only for `lookup_lag`. A `pending` state does not show that, so the obligation records which of the two has accepted it.
- **Options that lost.** Reading that from the listed evidence, which 16 polls displace. Never counting the state, which would turn each decline of pending work into `outcome_unknown`.
- **Test.** `StateReplyTest.declinedStateOfOtherWorkDoesNotFailARequestWithoutALifetime` and its sibling for an aborted state, which failed before, and three more there.
- **Cost.** If no resend is allowed or answered, a real decline blocks its lane for hours, and can end as `outcome_unknown`. `cluster status` already warns of such a provider. One field of an open obligation, from feature version 4. Work that 0.4.0 has accepted counts as arrived.
