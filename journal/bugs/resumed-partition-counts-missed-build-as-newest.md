# A resumed partition counted the build that it had missed as the newest

- **Script:** `deploys__resumed_partition_counts_missed_build_as_newest`
- **Found by:** the tester of [the first fix](rollback-to-a-missed-or-old-build-counts-as-new.md) (a model).
- **How it showed:** Two of five nodes were paused during two deploys of one version. A later rollback dropped the newer build's field in a third of the streams.
- **Cause:** The newer build's worker reached a leader before that node's metadata had caught up, and the configuration's missed build was then appended.
- **Fix:** Build numbers have gaps. A missed build is inserted before the later builds of the configuration that the partition knew only from their workers. [Start times decide for builds that it lacks](late-record-reverses-two-builds.md).
- **Rejected:** Following the configuration's order always. It lists an old build again when that returns, and a missed build would then count as older than that one.
- **Test:** `MixedCodeTest.recognizesARollbackToAMissedBuildWhoseRecordArrivesLate`, seen to fail without the fix, and `missedBuildStaysNewerThanAnOldOneThatTheConfigurationListsAgain`.
- **Cost:** From the eighth build on, a stored build number has a second byte.
