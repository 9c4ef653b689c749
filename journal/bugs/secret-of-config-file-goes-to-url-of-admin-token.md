# A file's secret went to an admin token's URL

- **Script.** `access__secret_of_config_file_goes_to_url_of_admin_token`
- **Found by** the access tester (a model).
- **How it showed.** The merge paired the file's new `token` with the `url` of an operator.
- **Cause.** Only the commands of scoped tokens were checked.
- **Fix.** A node's file and the root token's configuration are refused if the result gives a secret to a URL that they do not state and that gets none yet.
- **Not done, or wrong at first.** The root token's `set-account` with a secret still uses the provider's URL, whoever set that.
- **Test.** `ProviderUpdaterTest.aFileGivesNoSecretToAUrlThatItDoesNotState` and `anOperatorsConfigurationGivesNoSecretToTheUrlOfAnAccountThatItOmits`
- **Cost.** Such a file has to state the URL first. One rule of feature version 4.
