# A rolling update with new addresses stalled streams for 20 s

- **Found by:** The manual's tester (a model).
- **Script:** `manual__rolling_update_with_new_pod_addresses_stalls_streams`
- **How it showed:** About a tenth of the effects were late, the slowest by 22 s, although every node was ready.
- **Cause:** The worker's JVM cached the old address for 30 s, and the node got its leaders back without having a worker.
- **Fix:** Such a node gets no leader ([the rule](node-without-worker-connection-stalls-its-streams.md)), which also covers a caching DNS server. A worker caches an address, or a failed lookup, for 1 s unless its JVM is configured otherwise.
- **Failed attempts and rejected fixes:** None.
- **Test:** `HealthTrackerTest.deployMakesNoNodeUnhealthyButOneWithoutAWorkerGetsNoLeader`. `AddressCacheTest` covers the setting of the cache.
- **Cost:** Processors' own lookups are cached for 1 s too. The caches of nodes and clients are unchanged.
