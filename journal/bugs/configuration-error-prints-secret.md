# Two configuration errors printed a secret

- **Script.** `connectors__configuration_error_prints_secret`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** A repeated `token:SECRET: x`, and `file:SECRET` with a NUL character.
- **Cause.** The path had the raw key, and `InvalidPathException` quotes its input.
- **Fix.** A duplicate key, and any key that joins a value to `token`, `secret`, `key` or `password`, is redacted in the path. The exception is caught.
- **Test.** `ProviderConfigurationTest.namesThePathAndLineButNoSecret`
- **Cost.** None known; not measured.
