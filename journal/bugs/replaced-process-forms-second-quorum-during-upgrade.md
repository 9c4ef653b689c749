# A replaced process formed a second quorum during the upgrade

- **Script:** `replicas__replaced_process_forms_second_quorum_during_upgrade`, which needs `PREVIOUS_LAUNCHER`. **Found by** the tester of the replica fixes (a model), in the source.
- **Symptom:** before feature version 2, a hung node of 0.2.0 was replaced. Its process resumed beside a lagging, upgraded node, and the two overwrote acknowledged events.
- **Cause:** a process of 0.2.0 has no run id, and `RunFence` took each one for a node that had gone back.
- **Fix:** such a process is known by its connection, and `LegacyFence` admits one connection for each peer. It compares two things that 0.2.0 already sends.
  A run that the replica has missed has proved its disk, so its report names the disk of the newest known run, and its token is none that a later one has replaced.
  A process in its disk check becomes the newest run, which peers pass on. It gets no report before that is durable.
- **Sibling:** a replaced process of this release beside a node of 0.2.0. That node reports which token each token has replaced, so the process exits once that changes.
  The first version compared the reports of one node id, and so ended a healthy node that heard from a peer's two processes. It now compares those of one disk.
- **Rejected designs:** admitting only a process whose check the replica has seen refuses a node that went back while the replica was down. Tokens alone miss a process
  that the replica never saw, and disks alone miss a replacement on a block-level image.
- **Tests:** `RunFenceTest`, the scenarios about the previous release in `ConsensusScenarioTest`, and four mutants. Three in ten seeds of the consensus simulation now switch
  between this release and a model of 0.2.0.
- **Cost:** new optional fields in the replica's state. Each new connection of a 0.2.0 node waits for one report, and at most for that node's retry after 200 ms. Not measured.

## Where no fix is possible

| Case | Why |
|---|---|
| The replaced process and its peer both run 0.2.0 | They exchange only messages of released code. Whatever this release stored with that peer, the peer's `handleMessage` does not read it. Keeping the replacement out of the group until every peer is upgraded would not help when it runs 0.2.0 too, or when the peer goes back |
| An upgraded replica was empty or no voter at the replacement, or has dropped the tokens that it held under 0.2.0, and reaches only the replaced process and nodes of 0.2.0 | Its disk and every message are the same as in a history without the replacement, in which it has to vote |
| A replaced process of this release reaches only a node of 0.2.0 that had not held its token before, or has dropped its tokens since | The same, for the replaced process |
| A replacement of 0.2.0 runs on a block-level image, and the replica has never seen the token of the replaced process | That process looks like a restart of the replacement which the replica has missed. Refusing both would end the way back for a node whose peer is down |

guarantees.md states the assumption that covers all four.

A replacement that runs this release [marks its image](unseen-process-of-0-2-0-forms-second-quorum-beside-its-image.md).

Since 0.4.0, [a peer of 0.2.0 is refused](../old-releases-in-the-handshake.md), so this mechanism, its tests and its script are gone.
