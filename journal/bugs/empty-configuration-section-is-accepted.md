# A section without a value was accepted

- **Script.** `connectors__empty_configuration_section_is_accepted`
- **Found by** the connectors tester (a model).
- **How it showed.** Lost indentation made a target's limit the provider's.
- **Cause.** `YamlMapping.getMapping` returned an empty mapping.
- **Fix.** It is an error, also for an account. `{}` is accepted.
- **Test.** `ProviderConfigurationTest.namesThePathAndLineButNoSecret`. `readsLimitsAccountsAndStaleness` had such an account, and now has `{}`
- **Cost.** A node whose `--config` file has such a key does not start.
