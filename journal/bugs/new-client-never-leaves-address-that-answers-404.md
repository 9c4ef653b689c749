# A client never left an address that answered 404

- **Script:** `reports__new_client_never_leaves_address_that_answers_404`
- **Found by:** the tester of reported faults (a model)
- **How it showed:** Every append failed while two of three nodes were healthy.
- **Cause:** Any 4xx counted as the cluster's refusal.
- **Fix:** A reply that is no problem document counts as a failure of that address, and as ambiguous. The request fails once every known address has given one. A readiness check passes only with 200, so an operator's decision goes elsewhere too.
- **Test:** `ClientFailureTest.leavesAnAddressThatIsNoNode` and `failsAtOnceIfNoAddressIsANode`.
- **Cost:** Behind a proxy that hides `/health/ready`, a silent node is left only at the request timeout.
