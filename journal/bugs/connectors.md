# Bugs in connectors

| Bug | How it was found | Fix |
|---|---|---|
| A secret pasted into the configuration was quoted in the error if it began with `*`, as an undefined YAML alias | `ProviderConfigurationTest`, which puts a secret into each kind of bad line | The alias name is cut from the message |
| The test that no bytes leave after a timeout passed with Vert.x's flushing close, which delivered 14 MB late | Running that close as a mutant | The test counts the bytes |
| The order example escalated to a channel name, which the Slack connector fails as `invalid` | Reading the example against the connector | It uses a channel id |
| 302, 303, 408 and 499 closed an attempt that may have applied | [The audit](../audit-connectors.md) against outside sources, as are the next four | They are unknown |
| GitHub's `head` filter can miss a pull request, which was read as absent | Users' reports | A scan by creation time follows |
| A failed pod that may have run was declined, and a late tombstone expired a sandbox that ran | The kubelet's source; rule R4 against `key_retention` | Both are unknown |
| Slack split a long text into several messages | A maintainer's answer | A limit of 4,000 characters |
| A Stripe charge relied on a default source that two-step charges are not promised | The SDK's reference | `payment_method` is required |
