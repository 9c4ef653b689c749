# A response that was arriving was also fetched from other nodes

- **Script:** `clients__progressing_transfer_is_copied_to_every_node`
- **Found by:** a tester of the clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** A slow link carried 2.7 to 3.8 MB for a page of 1.5 MB.
- **Cause:** The probe queued behind the page, so the node looked silent.
- **Fix:** An attempt is not copied while parts of its response arrive.
- **Rejected:** Counting those parts as a response of the node. A slow consumer of a tail would keep a dead node alive.
- **Not changed:** The kernel hides an upload's progress, so an upload behind such a queue can still be copied.
- **Script changed:** The finder's proxy released 64 KiB at once, after 0.44 s without a byte, and still failed with the fix. A client must leave a node after 0.4 s of silence. The proxy now sends packets of 1,500 bytes. With those the unfixed build passed too, so its queue is now 256 KiB: that build then carries over 4 MB, and the fixed one 1.5 MB.
- **Test:** `ClientHedgingTest.copiesNoReadWhoseResponseIsArriving`, which failed without the fix. It is skipped if the machine pauses its response.
- **Cost:** A node that goes silent within a response is left up to 150 ms later.
