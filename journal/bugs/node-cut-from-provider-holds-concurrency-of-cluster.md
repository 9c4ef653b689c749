# A node that was cut off from a provider held all of its concurrency

- **Script:** `core__node_cut_from_provider_holds_concurrency_of_cluster`
- **Found by:** the core tester (a model). 0.2.0 had it too.
- **How it showed:** With `concurrency: 1`, the cluster made 8 of 450 effects, and the node kept its leaders.
- **Cause:** Permits were divided by their number, not by how long they were held. The other nodes got too few calls to show that the provider was healthy.
- **Fix:** After its calls have hung, a node yields to the others for as long. They drain their backlog, and so also become its witnesses.
- **Test:** `ProviderReachTest.findsANodeWhoseHangingCallsHoldEveryConcurrencySlot`
- **Cost:** Until the node is found sick, which takes about ten `call_timeout`s in that test, each of its calls still delays the others by one. If every call takes over a second, nodes alternate instead of sharing by their streams.
