# A rollback waited for a partition without a quorum

- **Found by:** A model, by reading the source.
- **Script:** `deploys__rollback_waits_for_partition_without_quorum`
- **How it showed:** While one partition had not committed the last registration, no rollback was registered. So older code with other types or another state version got no event in any partition.
- **Cause:** A node's status omitted the workers that wait for that barrier. To avoid a rollback beside such a worker, the metadata leader decided nothing.
- **Fix:** The status lists their processors, and from feature version 2 the leader decides without the barrier. Such a worker keeps its version registered, or is the target of a rollback. It never causes the registration of a higher version, because it can still be refused.
- **Test:** `RegistrationUpdaterTest`.
- **Cost:** One field of the node status, which 0.2.0 ignores.
