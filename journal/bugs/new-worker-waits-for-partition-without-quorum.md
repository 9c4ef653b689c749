# A new worker was admitted nowhere while one partition had no quorum

- **Found by:** A model, by reading the source.
- **Script:** None; it was a lead.
- **How it showed:** In a test whose registration never reached every partition, the worker got no delivery.
- **Cause:** A node added a worker only after every partition had committed its registration.
- **Fix:** After 5 s, the node adds it anyway, provided that the metadata group has committed it. That is safe, because each partition gives events only to workers that match the registration in its own log. The worker is accepted, ready and listed only after the barrier, as before, and logs what it waits for.
- **Failed attempts and rejected fixes:** None.
- **Test:** `WorkerGatewayTest.workerServesOtherPartitionsWhileOneHasNotCommittedItsRegistration`.
- **Cost:** None known. A rollback to other event types or another state version needed [its own fix](rollback-waits-for-partition-without-quorum.md).
