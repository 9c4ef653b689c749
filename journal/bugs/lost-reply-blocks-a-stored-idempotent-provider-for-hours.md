# Nothing named the remedy for a lane that was held for hours

- **Script.** `replies__lost_reply_blocks_a_stored_idempotent_provider_for_hours`
- **Found by** the replies tester (a model). The fix of [the late idempotent request](late-idempotent-request-overwrites-the-next-effect.md) caused it.
- **How it showed.** After the upgrade, one 503 blocked a lane of an `idempotent` provider that `providers apply` had stored on 0.4.0.
- **Cause.** Without `request_lifetime` the hold lasts half of `key_retention`, and no check of a configuration sees a stored provider.
- **Fix.** From the upgrade on, `cluster status` names each such provider and the remedy, also for a lookup without `{key}`. Declaring `request_lifetime` shortens the holds that exist.
- **Not done.** Until then the lane still waits. A shorter hold would have to guess how late a request can arrive, and a wrong guess overwrites the next effect.
- **Test.** `RestConnectorTest.warnsOfAStateReplyWithoutRequestLifetime`, seen to fail without the fix. Only the script checks the status itself.
- **Cost.** A status request parses the operations of each `rest` provider without `request_lifetime`.
