# A repin resent a charge without its key

- **Script.** `connectors__repin_resends_without_the_idempotency_key`
- **Found by** the connectors tester (a model).
- **How it showed.** The old contract allowed a resend, and the new operation sent no key.
- **Cause.** A repin replaced the request templates too.
- **Fix.** Before it proposes a repin, the leader builds the obligation's request under both settings, for any connector. It refuses if the method, path, body or a header with the key or the deadline differs, or if the pinned contract's lookup or abort cannot be built.
- **Test.** `RestConnectorTest.repinRequiresTheSameRequest` and `repinRequiresTheLookupOfThePinnedContract`
- **Cost.** To change a secret and a request together, the operator applies them one after the other.
