# A backlog of many lanes ended every start

- **Script:** `crashes__backlog_of_many_lanes_ends_every_start`
- **Found by:** the tester of the memory bounds (a model). 0.2.0 had it too.
- **How it showed:** With three providers and 800,000 small obligations to distinct targets, a node of 256 MiB ran out of heap at every start.
- **Cause:** The limit of tracked lanes followed the heap, but each provider had all of it.
- **Fix:** The providers divide it equally. One shared count would let a paused provider's backlog exclude the others.
  A full table still took about three quarters of the heap, so these fixed parts add up to 125,000.
  Beyond its part, a provider takes lanes from a budget of an eighth of the node's heap, up to the 250,000 of 0.2.0.
- **Wrong at first:** The fixed part was the whole limit. Users lost by that: a lane beyond it is not ranked by its deadline, and [pending jobs kept further ones unsent](pending-jobs-keep-further-lanes-unsent.md).
  A minimum of 1,024 lanes for each provider also let 60 providers exhaust the heap (`--providers 60`). It is 16 now.
- **Test:** `BacklogTest.dividesOneLimitOfLanesAmongTheProviders`, `oneProviderExceedsItsPartWhileTheNodeHasMemoryAndReturnsIt` and `manyProvidersStayWithinTheTotalLimit`.
- **Cost:** The default heap has about 350,000 extra lanes, by an estimate of 768 bytes each. If the backlogs of a node need more, each has fewer than in 0.2.0, and the rest wait for rescans. Not measured.
