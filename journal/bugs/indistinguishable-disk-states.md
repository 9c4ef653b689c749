# Three known bugs that no decision of a node can fix

These have no script and no fix. Each needs a node to tell apart two situations in which everything that it can observe is the same. guarantees.md states each assumption.
They come from the journal's own audits (models), as numbers 2, 21 and 22 of the known bugs. The arguments are by reasoning, and nothing was run.

| Bug | The two situations | Why neither choice is right for both |
|---|---|---|
| A node that was once alone starts from a block-level image of that time, and acknowledges appends that its cluster never gets | (a) A single node lost power. (b) The image starts on a rebooted machine with its old command line, and no member reaches it. Disk, marker, witness, options and network input are equal | Waiting in (b) means that no single node ever restarts unattended. Whatever the growth could record lies outside the image. Any difference is used: a witness, a copied marker, a listed peer, a peer that dials. When the histories meet, neither replaces the other |
| With one node down, a power loss of a second stops their partitions | (a) The second disk is current. (b) It is an older image, and it acknowledged entries together with the dead node while the third lagged. The third node sees the same in both | Continuing loses those entries in (b), which the promise about one bad disk forbids. Telling the third node of each acknowledgement first would make every commit need all three nodes |
| A program that keeps filling the disk takes the reserve | The file system gives released blocks to whoever asks first | Overwriting preallocated files would postpone it, but an append-only store needs new space without bound. Nothing is lost: writes wait. Only a quota or a volume of its own helps |

A related lead said that SIGTERM blocks on a full disk. It does for at most 25 s, since a pending write can be neither finished nor taken back. The node then exits with 1, which is as safe as SIGKILL.
