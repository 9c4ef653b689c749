# Accounts are a shared table, sent and stored as deltas

**Problem.** With 60,000 accounts, any change of the configuration stalled every append for up to 1.7 s. The accounts were one protobuf map in one value, which was copied in six places:
the metadata's state machine, its reply to each command, gossip, each node's `metadata` file, an entry of each partition, and each partition's header. A profile was not needed: the entry had 3.5 MB.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Accounts leave `ClusterMetadata`, for a store and a feed of their own | Forced recoveries, restores and the archive pick "the newest metadata" as one value, from any node or group. Each would need a second protocol, with its own races |
| A partition reads an account from RocksDB for each call | Nothing to keep in memory, but a read and a new definition on the path of each call, and the leader cannot tell cheaply what the metadata has changed |
| A treap or trie of protobuf messages | Logarithmic, but names decide its depth, and protobuf refuses to parse more than 100 levels. A trie also has no order for pages |
| **An immutable list of sorted chunks inside the same messages, with deltas at the edges** | Chosen |

A hash of the name decides where a chunk of about 256 entries starts, so equal contents give equal tables, however they were built. Chunks are interned, so all replicas and versions in a process share them,
and a comparison skips them by identity. In memory, the metadata and each partition's configuration are still whole values, so the rules for recoveries did not change.
A delta names the digest of its base. A partition treats a mismatch as a stale command, and a node asks for the whole metadata.

A partition stores each account under its own key. A follower that installs its leader's write cannot tell which keys changed, so the last 1,024 revisions are stored too.
Pins are unchanged: each change still stores the account's former definition. The archive's restore folds a partition's deltas with the applier's own function.

## Measurements
CPU time of one `set-account`, in one thread with a memory store, on a shared machine. One run each.

| | Metadata rule | One partition: encode, apply, flush | Entry |
|---|---|---|---|
| 60,000 accounts in a map (feature version 2) | 60 ms | 139 ms | 3,457,601 bytes |
| In a table, with a `TreeMap` for each changed chunk | 0.91 ms | 1.8 ms | 77 bytes |
| In a table, with linear merges | 0.24 ms | 0.20 ms | 77 bytes |
| 10 accounts | 0.03 ms | 0.05 ms | 73 bytes |

`account-change` on 12 cores of a busy machine, one run each. The floor of 100 ms is reached, and the goal of 20 ms is not, also without a change.
The workload's obligations name no account, so the accounts are idle.

| | `append_max_ms` | `baseline_append_max_ms` | `change_max_ms` | Violations |
|---|---|---|---|---|
| This build, before the linear merges | 48.6 | 42.0 | 125 | 0 |
| This build | 34.0 | 27.8 | 105 | 0 |
| 0.3.0 | 378.4 | 57.2 | 933 | 0 |

**Checked on processes:** three nodes of 0.3.0 with 60,000 accounts and four obligations in doubt were upgraded one by one. Accounts were changed or removed before and after, every node was killed, and one lost its disk.
Each doubt was settled at its old URL, and each new obligation at the new one.

## What it costs
- A replica reads its accounts when it opens: 90 ms of CPU for 60,000, against 5 ms for a header whose provider another replica has parsed.
- A whole file is still merged on maps, which are built from the tables and back: 315 ms on the metadata's own thread, against 23 ms. The partitions get only what it changed.
- A change copies the list of chunks and one chunk, so its cost grows with the accounts divided by 256.
- A resume ends every Retry-After of its provider, so it still visits each scope that the scheduler has in memory.

## Wrong guesses
- The first version passed the unit tests, and repeated effects in the simulation once that put settings into accounts. `replaceSettings` copied only the map of the current provider,
  so a lookup that verified a new secret ran without the account's entry. Three of 400 seeds showed it. It has a test and a mutant.
- The conversion to a table first gave each provider a new version. It no longer does, so an upgrade makes no pin look outdated.

A provider whose credentials come from a resolver needs no table: `Accounts.findAccount` already returns null for an account that is not listed.
