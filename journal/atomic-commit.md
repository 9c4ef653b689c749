# The atomic commit

## Problem
A host can be killed, duplicated or paused at any point. Its cursor, state and obligations must move together or not at
all, and resuming 50,000 hosts must be cheap.

## Options
| Option | Verdict |
|---|---|
| Replay history into a deterministic processor | Resume time grows with history, and a code change can repeat or lose effects |
| Separate writes for state, obligations and cursor, with deduplication | Needs a deterministic processor: a retry with other output leaves a mixture of two tries |
| One conditional command with everything | Chosen. The simulation's processor puts a fresh random number into both its state and each payload on every try, and the checker requires the sums to match |

## The condition
First thought: accept a commit if its cursor matches and its epoch is at least the stored one, with the epoch committed at
activation. Two things were wrong with that on paper.
1. Committing an epoch is a log write for each activation: 50,000 more commands and one more round trip in a deploy.
2. Without that write, and with pipelined commits, it is unsafe. Host A commits 0 to 1. Host B, activated from the same
   checkpoint, sends 0 to 1 (rejected) and 1 to 2, which matches A's cursor and has the higher epoch, so B's state is laid over A's.

So each delivery has a fresh epoch that the leader invents in memory, a commit is a compare-and-set on the (cursor, epoch) pair
that its delivery was based on, and it stores its own epoch. The same epoch validates the worker's cache. Only one
delivery is in flight for a host. A hot stream loses a little latency, but its batches grow, up to 256 events for each round trip.

## Small state travels with the delivery
With state only in keys of its own, an activation is a RocksDB seek and the leader has to know which worker holds what.
Up to 2 KiB now lives in the checkpoint, inside the stream's head, and is sent with every delivery. Resuming is then the same work as
any other event, the leader keeps nothing for an idle host, and a busy worker's streams can go to another. Larger state spills to its
own keys and is fetched on a cache miss, so the cost of an event stays bounded.

## Telling a poison event from a deploy
A closed connection looks the same whether the event killed the JVM or an operator did. Counting lost deliveries would park innocent streams in a
crash loop. Announcing every event before running it costs a system call each. Chosen: only deliveries that were in flight at a
loss are repeated singly and announced, one at a time on each worker, and only an announced event is blamed.

## The write-back buffer
An event with one effect makes 15 changes over its three entries, counting rewrites of the head and index entries that are deleted
again milliseconds later. The Raft log already makes all of it durable, so changes stay parsed in a map and go to RocksDB every 2 s, or
16,384 keys or 4 MiB (later 5 s, 32,768 and 8 MiB: deploy-storm.md), with the applied index. What is left is 5 puts (event, id, recorded, settled, head) and no tombstone.
