# One unmatched reply paused a `rest` provider

- **Script.** `connectors__one_unmatched_reply_pauses_a_rest_provider`
- **Found by** the connectors tester (a model).
- **How it showed.** Other operations and targets waited as `misconfigured`.
- **Cause.** The reply had the account's scope.
- **Fix.** It pauses its target, and the account once three targets get one. Without resends, a body that is no JSON still pauses the account at once.
- **Test.** `RestConnectorTest.unmatchedDocumentPausesItsTargetFirst`
- **Cost.** Without resends, a wrong `success` rule costs more unknown outcomes before the account pauses.
