# Finding damage

## Problem

`EIO` on a table file counted as a fault of the node, which exited and met the same file again. A snapshot computed its checksums from whatever was
on disk, so it certified a flipped bit. Nothing read old data, and nothing compared replicas.

## Decisions

- An I/O error is damage, like a failed checksum. Running out of descriptors or space is not.
- A snapshot verifies RocksDB's block checksums in each file that the previous one lacked, off the writer thread.
- Replicas are compared at one applied index. The options were:

| Option | Why not |
|---|---|
| A running checksum in the state machine | Costs every event, and covers what was written instead of what is stored |
| A log command that makes each replica take a digest | Followers install the leader's changes and skip commands; needs a feature version |
| A digest of the whole database from a RocksDB snapshot | Pins files for hours |
| **Chosen:** the leader flushes, and asks for 4 MiB from a key at that index | A follower that has already passed the index gives no answer, and misses that range in this pass |

- What the scrub finds does not stop the replica. Otherwise a scrub could discard two replicas at once, or end a single node over a block that no one reads.
  The replica gives up leadership, and is rebuilt when the others vote and the leader is intact.

A leader that computes a wrong change sends it to its followers, so the comparison cannot see that. Log segments, and files that only a snapshot
still has, are verified when they are read or sent.

The first `ScrubTest` timed out. It flipped bits two seconds after the start, without checking that the replica had a table file yet; it now waits for one.
