# Partitions ordered the builds that were connected at the upgrade differently

- **Found by:** the tester of the deploy fixes (a model), by reading. No script.
- **How it showed:** In a test, the order of two builds followed that of their connections to the leader's node.
- **Cause:** Builds are recorded from feature version 2, so both were new at once, and each node has its own order of connections.
- **Fix:** A worker reports when it started. That orders the builds which a partition sees for the first time together.
- **Limits:** It relies on the workers' clocks. Workers without that field still go by the order of connections. A partition that sees only one of the builds at first [follows the configuration](rollback-to-a-missed-or-old-build-counts-as-new.md).
- **Test:** `MixedCodeTest.ordersTheBuildsAtTheUpgradeByTheStartOfTheirWorkers`.
- **Cost:** One optional field of the worker's hello.
