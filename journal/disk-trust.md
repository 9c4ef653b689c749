# Trusting a disk

## The problem
Raft assumes that a disk never forgets. In the spike (`consensus-library.md`), with the leader down and the third replica lagging,
JRaft lost 209 of 612 acknowledged writes when a member returned with an empty disk, and 191 of 629 with an old copy. Ratis lost 239 of 677 with an old copy.

## Options
| Option | Empty disk | Old copy | Copy from the last run | Why not |
|---|---|---|---|---|
| Start with no initial voters | until its first voters entry | no | no | |
| A new incarnation id, then a change of voters | yes | no | no | Needs a working quorum and an orchestrator, and must first know that the disk is bad |
| Peers remember each node's boot counter | yes | yes | **no** | The copy has the current counter |
| No vote until an entry of this run is applied | yes | yes | yes | After a full restart nobody votes, so nobody ever applies one |
| **Ask every other voter, at every start** | yes | yes | yes | Chosen. Needs all voters of the group up once |

## Why asking is enough
A replica can forget an acknowledgement or a vote. Whatever it acknowledged, the leader had; whatever it voted for, the candidate had
stored the term. So the highest term and the newest log among all the others bound both. The replica moves to that term, votes only
in later ones, and only for a log at least that new, its own candidacy included. An empty disk is just the oldest copy. So is a
corrupt log: it is cut at the first invalid record and the snapshots stay, so tens of GB need not be copied again.

The decision is a pure function, `DiskVerdict`. `MessageGate` enforces it on every message in and out, and the vote storage on
the replica's own vote (`audit-replication.md`), so JRaft is unchanged.

## Holes in the first sketch, found by reasoning before the code was written
- **Which last entry to report.** A leader sends an entry before its own write finishes, and counts a follower's acknowledgement
  later, possibly after that follower was wiped. So the report must cover entries still in memory. But a floor that was never durable
  anywhere can become unreachable. The reporter therefore flushes first.
- **Two wipes in a row.** A is wiped and passes, and B is wiped before A has caught up. A's log says nothing, so A stores its floor and reports it.
- **But not always.** If every restart stored its floor, then an uncommitted entry on one disk, followed by the loss of only that disk,
  would leave all voters waiting for it for ever. Only a replica that was known to be empty or damaged stores its floor.
- **Stale voters.** A wiped replica knows only the initial voters. It uses those of the newest reported log, and asks them too.
- **Joining.** A new replica looks like a wiped one, but must be able to replace a dead voter. If the newest log does not list it, a
  majority of reports suffices: any committed change that added it is on one of them. The leader's report alone would not, as it may be deposed.
- **A quorum of reports is not enough for a voter**, even with five: a silent candidate may hold its forgotten vote.
- **Bootstrap against loss.** "Empty" means that no state was ever stored, not that the log is empty. Otherwise a crash during the
  first election looks like two lost disks beside a survivor.
- **A damaged log hides which groups it had.** A node-wide damage id is stored before the log is cut; a group is intact only if it has passed the check under that id.
- **Forced recovery.** Simply waiving the check lets two empty survivors elect each other over the one with data. Survivors still ask one
  another. They then move to the next multiple of 2^32 as their term; a replica with entries that meets such a term fails and is rebuilt, because
  its applied entries may conflict.

The leader's stale position for a wiped follower needs nothing: JRaft counts acknowledgements per entry, which the floor covers, and a
failed heartbeat makes it probe again. The stall of JRaft's issue 952 did not appear (`wipedFollowerOfIdleLeaderCatchesUpAndVotes`).

## Evidence
`DiskTrustTest` runs the losing case with an empty disk, a copy taken during the last run, and a flipped bit. With the check no leader is
elected until the complete replica returns, and nothing is lost. With `StartMode.UNCHECKED` the same three cases elect a leader that lacks the
acknowledged entries; that is a test too. `RandomFaultTest` mixes crashes of one or all nodes, wipes, old copies and transfers under load.

## The cost
With one voter down, a restart of a second stops the group until the first returns, although plain Raft would go on. The restarted
replica cannot be told apart from an old copy that committed entries with the absent voter. That was a total outage for an ordinary restart, so a
replica can now prove that its disk is current: `disk-proofs.md`. Copies of most disks are in `disk-copies.md`.
