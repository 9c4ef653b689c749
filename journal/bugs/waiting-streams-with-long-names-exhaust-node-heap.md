# Waiting streams with long names exhausted a node's heap

- **Script:** `crashes__waiting_streams_with_long_names_exhaust_node_heap`
- **Found by:** the tester of the memory bounds (a model). 0.2.0 had it too.
- **How it showed:** A node of 256 MiB exited when about 135,000 streams with names of 1,000 bytes waited for three processors.
- **Cause:** The dispatcher bounded the number of ready hosts for each processor, whatever their names and however many processors there were. Parked hosts had no bound at all.
- **Fix:** `HostBudget` counts bytes. The processors share most of it, and each has a reserved part. Parked hosts have a second budget; those beyond it stay in the index, and a rescan starts when a tracked one is released.
- **Failed attempts and rejected fixes:** Equal parts alone would make one busy processor among many wait for rescans. One shared count lets a processor without workers exclude the others.
- **Test:** `HostBudgetTest`.
- **Cost:** With the default heap, one processor has about 85,000 ready hosts with short names in a partition, not 100,000. The gauges of parked streams stop at about 30,000 for each partition, and earlier on a small heap. The commit `b51da5a`, which also has the fixes of attributes, state reads and crash loops, ran `deploy-production` alternately with its parent, three times each on 32 vCPUs. The resume p99 was 4,896 ms (4,536 to 5,410) against 4,936 ms (4,577 to 5,155).
