# A repin to a lookup by key repeated a charge

- **Script.** `replies__repin_to_a_lookup_by_key_repeats_a_keyless_charge`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** The new lookup missed the request that had no key.
- **Cause.** Only the pinned request's headers with the key were compared.
- **Fix.** Both requests are compared, in every header that has a value of the obligation.
- **Test.** `RestConnectorTest.repinRequiresTheSameRequest`
- **Cost.** A changed constant header that happens to contain a value of the payload refuses the repin.
