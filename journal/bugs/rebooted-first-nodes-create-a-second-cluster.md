# The emptied first nodes of a grown cluster created a second one after a reboot

- **Script.** `budgets__rebooted_first_nodes_create_a_second_cluster`
- **Found by** a tester of the first fix (a model).
- **How it showed.** Three nodes whose `--peers` omitted the two added ones lost their disks and rebooted. They created a cluster, and a charge was repeated.
- **Cause.** `MemberFile` was only in the witness directory, which is in memory. Replacing a disk usually takes a reboot.
- **Fix.** A second, synced copy is in `--member-directory`, by default `~/.local/state/surety`. The systemd unit puts it beside the data directory's mount point. A node waits for the members that either copy has.
- **Test.** `NodeRestartTest.emptiedFirstNodeWithoutItsWitnessDirectoryCreatesNoSecondCluster`
- **Cost.** One option, and a small file with two syncs whenever the omitted members change. To create a new cluster on the same machines and paths, delete both files.

## New machines have no fix

In one execution, nodes 1 to 3 start for the first time. In the other, they replace every machine that `--peers` lists, while the added members are unreachable. Both have the same options, empty directories and no message from another node. The first has to create a cluster, so the second does too.

Only a declaration tells them apart. Listing the added members in `--peers` is one, and the manual's steps for adding a node include it. An option that permits the creation is the other, but it would break every existing command and chart, and would stay in the command with which the new machines start.
