# A rollback to a build that a partition had missed or forgotten counted as a new release

- **Found by:** a tester (a model), as two leads. No script.
- **How it showed:** In tests, the older build's deliveries were not marked as rolled back, so it would drop the newer build's fields. That happened if the partition had no leader while the build ran,
  and after 32 later builds, even if its worker had stayed connected.
- **Cause:** Each partition knew only the last 32 builds that had connected to its own leader.
- **Fix:** Each node records its workers' builds in the configuration, which keeps the last 8 of a processor. A partition numbers those before it numbers its leader's workers. Builds that leave the header move to a table.
- **Rejected:** Making a worker wait for that record. A deploy with unchanged definitions would then need the metadata group.
- **Limits:** A partition that sees both builds before the record reaches it still orders them by connection, and one that misses more than 8 builds counts the earlier ones as new. [A late record](resumed-partition-counts-missed-build-as-newest.md) was first mishandled.
- **Test:** `MixedCodeTest.recognizesARollbackToABuildThatThePartitionHasMissed` and `recognizesARollbackAfterManyBuilds`, seen to fail without the fix, and `BuildRecordTest`.
- **Cost:** One change of the configuration for each new build, and a key for each build in each partition. A build older than the last 32 costs a read for each delivery and commit. Speed not measured.
