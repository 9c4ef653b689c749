# A missed rolling deploy reverses two recorded builds (open)

- **Script:** `undo__missed_rolling_deploy_reverses_two_recorded_builds`
- **Found by:** a tester of the fixes for the order of builds (a model). Release 0.2.0 has no order of builds, so it drops the fields after every such rollback.
- **How it shows:** A partition has no quorum while two builds of one version first connect, and both have a worker when it resumes. A rollback then dropped a field in 7 to 18 of 64 streams.
- **Cause, by reading:** Both workers reach the leader before the configuration. `Builds.applyBuilds` numbers them as they connect, and a known build is never renumbered, because checkpoints store its number.
- **Not fixed, and not tried:** Start times would not order a restarted worker of the older build. Left to try: a leader numbers a build only after the metadata group has listed it, so that a deploy waits during an outage of that group.
  The last two changes of this order each caused a loss, and no time was left to test a third.
- **Test:** `MixedCodeTest.recordedOrderOutweighsTheOrderOfConnections`, which is expected to fail.
