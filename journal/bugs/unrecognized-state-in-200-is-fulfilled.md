# A 200 with the state `failed` was fulfilled

- **Script.** `leads__unrecognized_state_in_200_is_fulfilled`
- **Found by** the tester of the leads (a model).
- **How it showed.** `failed`, `rejected`, `error` and `expired` were each `fulfilled`.
- **Cause.** Only the protocol's five words contradicted a 2xx.
- **Fix.** Common words for failed or unfinished work are unknown. If the contract has a lookup or an abort, every other unrecognized state is pending, so the provider is asked.
- **Not done, or wrong at first.** Unknown for such a state would resend for half of `key_retention` before any lookup. At a provider that cannot be asked, an unlisted word is still a field of the result, as in `"state":"CA"`.
- **Test.** `HttpConnectorTest.asksAProviderThatCanTellInsteadOfGuessing` and `readsTheDocumentedResponses`
- **Cost.** One lookup for a result with a field named `state`. Without a lookup, a result such as `"state":"cancelled"` stays in doubt unless it is wrapped in `"state":"applied"`.
