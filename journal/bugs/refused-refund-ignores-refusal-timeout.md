# A refund whose refusal is replayed ignored `refusal_timeout`

- **Script:** `connectors__refused_refund_ignores_refusal_timeout`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** The refund blocked its lane until Stripe would prune its key.
- **Cause:** A replayed refusal counted as throttling, so that it could not fail a refund whose cause was corrected. `RefusalWatch` never saw it.
- **Fix:** It is a refusal that counts only towards the timeout, for every connector. A timeout of at least `key_retention`, such as the default, first waits for the reply after the key is pruned.
- **Not done:** A sequence of keys would have to be walked again after a restore, and grows with each retry.
- **Test:** `RefusalTest.failsAReplayedRefusalOnlyByTimeout`. `VendorConnectorsTest.stripeTakesNoReplayedRefusalOfARefundForACurrentOne` now expects a replayed refusal instead of throttling.
- **Cost:** With a shorter timeout, a refund fails although its cause may have been corrected meanwhile. It can be resubmitted.
