# Nested payload values were dropped

- **Script.** `connectors__nested_payload_values_are_dropped`
- **Found by** the connectors tester (a model).
- **How it showed.** A DELETE was fulfilled without `items.0.dry_run` and `items.1`.
- **Cause.** Only top-level names were compared with the placeholders.
- **Fix.** Every value is compared by its path. An obligation records that its open attempts had this check, so the resend of an attempt of 0.4.0 is not refused.
- **Not done, or wrong at first.** A field that only the lookup or the abort uses stays valid, since the operation cannot run without it.
- **Test.** `RestConnectorTest.refusesNestedValuesThatNoRequestSendsUnlessAnEarlierReleaseDroppedThem`
- **Cost.** Such payloads fail as `invalid`. One field, from feature version 4.
