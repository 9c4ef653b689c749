# Most appends of a burst of small events failed on a slow link

- **Script:** `clients__burst_of_small_appends_fails_on_slow_link`
- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** 218 of 250 appends of 30 kB failed at 600 kB/s, although the transfer fitted `retryTimeout`. 0.2.0 has it too. The failures were reported.
- **Cause:** [The limit on uploads](burst-of-large-appends-fails-on-slow-link.md) covers only bodies of over 64 KiB. Up to 256 smaller ones shared the link, timed out together, and were repeated beside their abandoned copies.
- **Fix:** While the client has N MiB in flight, an append's timeout runs N times slower, [as long as that leaves time for a repeat](burst-of-appends-is-never-retried-after-connections-stall.md).
- **Rejected:** Putting small bodies under the limit. An unavailable partition could then fill it, and leave each other partition one request at a time.
- **Test:** `ClientFailureTest.repeatsNoUploadOfABurstThatSharesTheLink`, which failed without the fix.
- **Cost:** If all connections with several MiB in flight die silently, the client repeats those appends later. Copies to another node are not delayed. A link under 1 MiB for each `requestTimeout` can still fail a burst.
