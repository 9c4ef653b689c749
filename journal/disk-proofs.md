# Restarting while another node is down

## The problem
With one of three nodes dead, a clean restart of a second left 0 of 12 partitions available: the disk check (`disk-trust.md`) asked
every voter. To skip the dead one, a replica has to show two things: its disk has every write of its last run, and that run was the node's last.

## Options
| Option | Why not |
|---|---|
| Trust a "clean shutdown" flag on the disk | A copy has the flag too |
| Trust the marker file (`disk-copies.md`) | A block-level image has a valid one. The marker can accuse a disk, never clear it |
| Leave the last term and entry with the peers | Two disks can both match, and each can ask another peer |
| A witness alone | It stays valid while an image of the disk runs on another machine |
| A generation counter at the peers | The new value is known only after all have answered, so a second round is needed |
| A list of past run ids on the disk | A run that was refused puts its id on both sides, so the second attempt passes. Repairing that took two lists and a flag |
| **One token that each run replaces at its peers, with a witness or a seal** | Chosen. One round, inside the existing report request |

## Holes in the sketches, found by reasoning
- **A seal and a witness are two proofs.** b stops with c down. An image of b uses the seal with a, and they commit. Then the original uses
  its witness with c, which still holds the old token. So a seal replaces the witnessed token, and goes to one peer only.
- **That makes a seal worse in a rolling restart**, where its one holder may be the node that dies. So there is no seal while all voters are reachable and there is a witness.
- **The seal is sent before it is stored.** In the other order, a failed request leaves the replica with no proof, and taking the seal back leaves a moment in which an image has it.
- **A crash during the check** would use up the proof, since the peer has replaced the token. The next token is therefore the old one plus the
  witness id, which is the same only for the same disk under the same witness, and the peer keeps the replaced token for a repeated request.
- **A second start has a matching witness**, even on an old image. So the witness id is drawn again whenever the witness does not match, and the token is bound to it.
- **A replica that passed by asking all has a floor in memory.** Its token counts only once the log has reached that floor.
- **The confirming peer may be old too.** It must have passed its own check, and it drops the tokens that it holds at any start without a matching witness.
- **Voters change.** The confirmations must be a majority of the newest voters that any report names.
- **An empty replica must stay empty**, or a new cluster looks damaged. It stores no token, and its peers repeat theirs until it does.

One mistake got into the first commit: a replica that passed with a proof also had to reach its peer's last entry before its new token counted,
so a second SIGKILL within that second stopped the group again.

## Cost
A write costs one volatile store to a mapped page for each `fdatasync`, and no system call. It was not measured separately. A start costs about three more small log writes for each replica and one on each peer.

## Evidence
`DiskTrustTest` keeps its cases, and adds: repeated restarts beside a dead voter; an image from the last run; a lost last write; a torn write that was never
acknowledged; a reboot; a seal that was used; an image from before the seal; a node that ran elsewhere; and the two-proof case above. Each refused disk is
started twice. `DiskCopyIT` and two chaos faults restart real processes.

## What still waits
A power loss of the second node, and both remaining nodes down at once. In the second case each has a witness, and they could confirm each other. But both may
be the old machines of a cluster that was moved by images, and would then acknowledge events in a history of their own.
