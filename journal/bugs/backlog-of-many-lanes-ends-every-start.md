# A backlog of many lanes ended every start

- **Script:** `crashes__backlog_of_many_lanes_ends_every_start`
- **Found by:** the tester of the memory bounds (a model). 0.2.0 had it too.
- **How it showed:** With three providers and 800,000 small obligations to distinct targets, a node of 256 MiB ran out of heap at every start.
- **Cause:** The limit of tracked lanes followed the heap, but each provider had all of it.
- **Fix:** The providers divide it equally. One shared count would let a paused provider's backlog exclude the others.
  That alone passed once and then failed on a busy machine, since a full table still took about three quarters of the heap. So the limit is also halved, to 125,000.
- **Test:** `BacklogTest.dividesOneLimitOfLanesAmongTheProviders`.
- **Cost:** One provider's large backlog needs more rescans of the index. Not measured. The minimum of 1,024 lanes lets dozens of providers with a backlog each pass the total on a small heap.
