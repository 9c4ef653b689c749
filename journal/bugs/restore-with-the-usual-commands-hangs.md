# A restore with the usual commands hung after the cluster grew

- **Script.** `user__restore_with_the_usual_commands_hangs_after_the_cluster_grew`
- **Found by** the tester who played a user (a model).
- **How it showed.** No node became ready, and no message mentioned `--peers`.
- **Cause.** Each node took the new cluster's voters from its own list, and the lists differed.
- **Fix.** A restoring node reports its list, and waits with a message while another differs. The manual asks for one complete list.
- **Not done, or wrong at first.** The creation of an empty cluster does not compare the lists.
- **Test.** `ArchiveRestoreTest.restoresNothingWhileTheNodesPeersDiffer`
- **Cost.** One field in the status of a node.
