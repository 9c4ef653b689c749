# A 200 with an unlisted or nested failure was fulfilled

- **Found by** the tester of the connectors' fixes (a model), as a lead. `HttpConnectorTest` reproduced it.
- **How it showed.** Under a contract with only keys, `{"state":"bounced"}` and `{"state":{"name":"failed"}}` were `fulfilled`.
- **Cause.** A list of failure words decided, and everything else counted as a success.
- **Fix.** `ResultStates` lists the successes instead, and any other `state` of any JSON type proves nothing. The setting `applied_states` replaces the list.
- **Not done, or wrong at first.** `"CA"` and `"bounced"` cannot be told apart without the operator. Accepting a state that the payload has too would be a guess again, so I dropped it.
- **Test.** `HttpConnectorTest.takesOnlyAKnownStateForASuccess`. The row `failover_complete` of `ReplyBodyTest` now expects unknown.
- **Cost.** A provider with only keys whose result has its own unlisted `state` stays in doubt until `applied_states` is set. The changelog has the step.
- **The way out.** `connectors__applied_states_settles_existing_doubt` shows that the evidence names the state and the setting, that the obligation waits as `outdated_settings` after the change, and that a repin fulfils it.
