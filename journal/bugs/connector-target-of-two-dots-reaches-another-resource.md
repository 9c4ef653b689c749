# A connector sent the target `..` to another resource

- **Script.** `kits__connector_target_of_two_dots_reaches_another_resource`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** The manual's connector posted to `/customers/../entries`, and the outcome was `fulfilled`.
- **Cause.** Only the `rest` connector checked a path for dot segments.
- **Fix.** That check is now in the constructor of `ProviderRequest`, so the obligation fails as `invalid` without a request.
- **Test.** `ConnectorRecordsTest.refusesAPathWithADotSegment`
- **Cost.** A connector can no longer use `..` to leave the provider's `url`.
