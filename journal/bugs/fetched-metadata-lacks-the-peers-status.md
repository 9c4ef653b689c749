# An emptied node with `--restore-from` does not rejoin a cluster that has many accounts

- **Found by:** a second reader (a model), from the code. No release had it, and it was not shown on real nodes.
- **How it showed:** A node without data that has kept `--restore-from` adopts the metadata of a peer that its `--peers` omit only if that peer has a metadata leader. With account tables of over 256 KiB, it never adopted them.
- **Cause:** Two changes met. Large metadata is fetched beside the gossip, and the reply to a fetch has no status. The new condition read the metadata leader from that reply.
- **Fix:** `Gossiper` passes the status from the gossip to the adoption of fetched metadata.
- **Test:** `GossiperTest.emptiedNodeWithRestoreOptionRejoinsAnUnlistedPeerOnlyIfThatHasAMetadataLeader`. Its case with 30,000 accounts and a leader failed without the fix.
- **Cost:** None.
