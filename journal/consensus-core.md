# A deterministic consensus core

## The problem
JRaft was [chosen](consensus-library.md) for its years in production. By the first release its transport, log storage, snapshot copier and apply
queue were replaced, and 15 of its private members were reached by reflection. What remained could not run in the seeded simulation, because it
reads clocks and starts five threads for each group. So the disk check, on which "an acknowledged event is never lost" rests, had only hand-written
tests on real sockets. It also cost about 1 ms of CPU for each entry, and its heartbeats shared a connection with the entries: from a round trip of
300 ms, leaders stepped down under load.

## Options
| Option | In the simulation | Why, or why not |
|---|---|---|
| Stay on JRaft, and replace its log manager too | No | More reflection for the same blind spot |
| MicroRaft, with snapshots as manifests | See [the comparison](consensus-comparison.md) | |
| **A core in the shape of etcd's raft** | Yes | Chosen. It keeps the log format, the snapshot transfer and the peer network |

## Decisions inside the core
| Decision | Alternative | Reason |
|---|---|---|
| Outputs go to ports. `sendAfterWrites` is the only way to send what depends on the disk | etcd's `Ready` value | Its ordering rules are only comments. Here a mutant has to change the call |
| A replica sends its own vote and acknowledgement to itself, through the same call | Tracking a durable index across truncations | No sequence numbers in the core. The log writer sends a follower's acknowledgement itself, without waking the partition's thread |
| The leader's own acknowledgement wakes its thread only if a commit waits for it | Always waking | Its sync normally ends before a follower's acknowledgement arrives |
| Heartbeats for each group, from the partition's thread, aligned to one tick, on a second connection | One heartbeat for each node, from a thread of its own | A stuck event loop would keep its leaders for ever |
| A heartbeat names the term of its commit index | etcd's `min(match, commit)` alone | An old copy of a disk can have another entry at an index that it once acknowledged |
| A session number in each append | Inferring stale responses from indexes | Here a rejection below the match index is real: the disk was wiped |
| Loss is found by an empty append behind the entries | Sending the entries again after a timeout | A slow link would get slower |
| Pre-votes also wait for earlier writes | A growing election timeout | With syncs of 2.5 s, a pre-vote would overtake the vote of the previous term, again and again |
| A transfer first commits and delivers what is in flight | JRaft stopped the listener at once | No proposal ends with an unknown result |
| A failed transfer ends the term | Resuming | The proposals that were dropped meanwhile would be a gap |
| A leader counts its quorum's silence in ticks, and a follower that was stalled waits one more heartbeat | Elapsed time | A stall of a whole machine starts no election |
| A leader commits without its own disk, and hands over if that finishes no write for an election timeout | Always waiting for it | One slow disk then costs nothing |
| Joint consensus | Single-voter changes | Released logs contain joint entries |

## What the simulation found
Each seed runs five machines for 20 s of faults: kills, power losses, clean stops, pauses, slow disks, cut links, lost, repeated and reordered
messages, wiped, damaged and old disks, transfers, and changes to any two to five voters. Election safety, log matching, leader completeness and
the durability of the last committed entry are checked after every step.

It found nothing in the elections and the replication themselves. All findings were where the disk check meets a change of voters, and all but the last
two rows are in the release's rules too.

| Seeds | Finding | Fix |
|---|---|---|
| 1 of 6,000 | **Loss.** Only the leader and a new voter had the joint entry. The new voter was elected, the old leader acknowledged its entries and came back with an old disk. It asked the voters that it knew, none of which knew the new leader | A new voter gets the joint entry only after most old voters have it |
| 2 of 25,000 | **Loss.** A removed replica was deleted and later added again. With one lagging replica and one old disk, it passed the check under the *former* voters and elected the lagging one | The placement records a committed position of the last move. The check waits for a log at least that new |
| 1 of 6,000 | **Loss.** A copy from when the node was the only voter passed alone. The release had covered this by a side effect of refusing its own candidacy, but not if a lagging peer reported the same voters | The owner's list replaces voters that name only the replica itself |
| 2 of 30,000 | A deposed leader confirmed that its outdated voters were the target of a move. The simulated owner then deleted a real voter | The confirmation commits an entry |
| 5 of 25,000 | No leader for ever: the newest reported entry was an uncommitted one on a learner, which cannot lead | Learners get only committed entries |
| 1 of 6,000 | No leader for ever: after a power loss, two voters waited for the third's uncommitted entry, and then its disk was lost | A replica that cannot catch up repeats the check |
| 1 of 30,000 | The same, from the stored floor of an empty learner | Only a voter passes its floor on |
| At least 2 of 8,000 | Five voters changed to three of which two had never started | A majority of the target must be current first |
| At least 1 of 6,000 | The second round of the check never ended, because each round heard another majority | The peers of all earlier rounds count |

One more was found by reasoning, and no seed had reached it: a wiped follower asks the other follower, the leader then commits an entry with the wiped one's last
acknowledgement, and loses that entry in a crash before it reports. Hence the two rounds. `ConsensusScenarioTest` has a direct test, and
`ConsensusMutantTest` a mutant, for this one and for five of the rows above.

## Wrong guesses
- 47 of the first 1,000 seeds timed out while a learner caught up. The system was right: the simulated window carried less than the load, and the network
  reordered every message by up to 2 ms even without faults, which no connection does.
- Messages of up to 512 KiB failed `replicaThatHasCaughtUpOnlyToWhenItWasTheSoleVoterDoesNotLead`, which needs the leader to send 400 KB before it reads a
  corrupt entry. They have JRaft's 256 KiB again, and the test is unchanged.
