Rank 1: The emptied first nodes of a grown cluster still create a second cluster if they have rebooted, and a charge is repeated.

**Promise:** G1, B3, RP4. This is the case that the bug's journal file lists as "Not done", and that the operations guide warns of. It has no test and is not in the known issues, which step 6 requires. The file speaks of new machines, and the guide names only those, but any reboot is enough: the witness directory is `/dev/shm` by default, and replacing a disk usually takes a reboot.

**Trigger:** As `leads__emptied_first_nodes_create_a_second_cluster`, but the three nodes return with an empty witness directory. Their `--peers` omit the added nodes, as the manual of 0.4.0 left them.

**Runs:** 1 of 1, and 1 of 1 on 0.4.0. The control passes.

**Cause:** `MemberFile` is in the witness directory, which is a memory file system.

**Fix:** Keep the file on a persistent path outside the data directory too, which covers reboots. New machines need a declaration of the first start. Until then, list this script in the known issues.
