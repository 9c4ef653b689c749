# A node that was cut off from a provider held all of its concurrency

- **Script:** `core__node_cut_from_provider_holds_concurrency_of_cluster`
- **Found by:** the core tester (a model). 0.2.0 had it too.
- **How it showed:** With `concurrency: 1`, the cluster made 8 of 450 effects, and the node kept its leaders.
- **Cause:** Permits were divided by their number, not by how long they were held. The other nodes got too few calls to show that the provider was healthy.
- **Fix:** After its calls have hung, a node yields to the others for as long. They drain their backlog, and so also become its witnesses.
- **Test:** `ProviderReachTest.findsANodeWhoseHangingCallsHoldEveryConcurrencySlot`
- **Cost:** Until the node is found sick, which takes about ten `call_timeout`s in that test, each of its calls still delays the others by one. If every call takes over a second, nodes alternate instead of sharing by their streams.

## The node was found sick only after about ten call timeouts

- **Found by:** the same script, which made 224 effects on a busy machine.
- **How it showed:** The other nodes drained their backlog in 2 s, and the cut node then took the slot for another `call_timeout`. It still had its leaders after 45 s.
- **Cause:** Three streams have to fail, but doubts go first, so the node retried one lane six times. A witness also needed successes after the start of the third call, which held the only slot.
- **Fix:** Under a concurrency limit, other lanes go before doubts after the first and the second unanswered call in a row. Successes after the second call's start count too, once the third is overdue.
- **Rejected:** Counting retries would let one hanging lane make each node sick in turn. Deferring doubts after every failure would starve them beside a backlog. A longer yield delays the finding.
- **Test:** `ProviderReachTest.findsANodeWhoseHangingCallsHoldEveryConcurrencySlot` now requires the finding before the third timeout. `hangingLaneUnderAConcurrencyLimitAccusesNoNodeAndIsRetried` and `outageUnderAConcurrencyLimitAccusesNoNode` guard against false findings.
- **Cost:** One field in the nodes' status, which 0.2.0 ignores. An outage can make up to two new doubts before it retries one. If two streams of a node have failed, with no success since, the start of an outage can move that node's leaders.
