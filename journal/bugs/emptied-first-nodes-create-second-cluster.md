# The emptied first nodes of a grown cluster created a second one

Script: `leads__emptied_first_nodes_create_a_second_cluster`.

- **Found by** the tester of leads (a model).
- **How it showed.** Three nodes whose `--peers` listed only themselves lost their disks while the two added nodes were unreachable. They acknowledged appends from offset 0, and a charge was repeated.
- **Cause.** A cluster was created once every node in `--peers` had no data. Nothing outside the data directory knew of other members, and the manual's steps for adding a node left `--peers` unchanged.
- **Fix.** `MemberFile` records the unlisted members in the witness directory, a node's status reports them, and `JoinPolicy` waits for them. Only `--restore-from`, or deleting the file, overrides that. The manual's steps now add a new node to every `--peers`, and a node warns until that is done.
- **Not done.** If every listed node also loses its witness directory, as on new machines, and `--peers` was never extended, the nodes have exactly the inputs of a first start. Only a declaration could tell the two apart. An option that permits creation would break every existing command and chart, and would stay in the usual command. Refusing replicas to unlisted members would require a rolling restart for each added node. So `--peers` is that declaration, and this case remains for an operator who skips the step.
- **Test.** `NodeRestartTest.emptiedFirstNodeWaitsForAMemberThatItsPeersOmit`.
- **Cost.** One field of the status, and one small file while `--peers` omits a member.
