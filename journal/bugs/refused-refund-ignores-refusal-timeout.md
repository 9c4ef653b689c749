# A refund whose refusal is replayed ignores `refusal_timeout` (open)

- **Script:** `connectors__refused_refund_ignores_refusal_timeout`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** The refund blocked its lane until Stripe would prune its key.
- **Cause:** A replayed refusal now counts as throttling, so that it cannot fail a refund whose cause was corrected. `RefusalWatch` never sees it.
- **State:** Not fixed. The earlier behavior failed valid work, which is worse. A replay should count towards the timeout without confirming the refusal, which needs a new kind of evidence.
