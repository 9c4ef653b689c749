# Bugs in connectors

| Bug | How it was found | Fix |
|---|---|---|
| A secret pasted into the configuration was quoted in the error if it began with `*`, as an undefined YAML alias | `ProviderConfigurationTest`, which puts a secret into each kind of bad line | The alias name is cut from the message |
| The test that no bytes leave after a timeout passed with Vert.x's flushing close, which delivered 14 MB late | Running that close as a mutant | The test counts the bytes |
| The order example escalated to a channel name, which the Slack connector fails as `invalid` | Reading the example against the connector | It uses a channel id |
