# A lookup in another account fulfilled a doubt

- **Script.** `connectors__lookup_in_another_account_fulfils_a_doubt`
- **Found by** the connectors tester (a model).
- **How it showed.** After `account_id` had changed, the new account's 404 fulfilled a deletion that never happened.
- **Cause.** Every find counted as proof of the same account.
- **Fix.** No lookup tries the current settings if the resolver reports another `account_id`. A reply that reports only a state never proves the account: for `rest`, anything but a 2xx to a request with `{key}`, and a missing pod. It does not fulfil a withheld obligation under other secrets either.
- **Test.** `StateReplyTest.lookupWithOtherSecretsCountsOnlyIfItNamesTheKeyInTheSameAccount`, `RestConnectorTest.onlyA2xxForTheKeyIdentifiesTheRequest`
- **Cost.** After a rotation, such doubts need a repin.
