# An emptied node waited for a removed peer

- **Script:** `recovery__emptied_node_waits_for_removed_peer`
- **Found by:** the recovery tester (a model)
- **How it showed:** It never rejoined, although the other members were connected to it.
- **Cause:** It asked only the nodes in its `--peers`.
- **Fix:** A node without data also asks those that dial it, and adopts metadata that names its id and address.
- **Test:** `RecoveryHistoryTest.emptiedNodeRejoinsAlthoughItsOnlyListedPeerWasRemoved`.
- **Cost:** None known.
