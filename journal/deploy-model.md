# What a processor sees through deploys and rollbacks

## The problem

Tests of release f51b94a from outside gave wrong charges under default settings.

| Input | Result | Cause |
|---|---|---|
| Version 2 renames a type; roll back to version 1 | Version 1 charged for a type that it never declared, and never saw its own | The registration could only go up, and the dispatcher filtered by the registration, not by the worker |
| Version 2 adds `discount` and raises the state version | The charge depended on where in the stream the discount was | A rebuild ran from the first to the last event of the *old* types, and only on streams that had one |
| State version 1, 2, 1 | A connected worker got nothing and said nothing | The first cause, and a rebuild only for a higher number |

The common root: an append is matched against the registered types, and a stream with no match costs nothing, not even a checkpoint. That
is a cache of one declaration, and nothing invalidated it. Reading the code with that in mind found siblings. An event of a new type that
was appended between killing the old workers and starting the new ones was lost. `skip` moved the cursor over events of a new type. A
rollback did not retry the streams that the bad version had parked. The test kit's `deploy` returned before the backfill had finished.

## The model

It is in [docs/guides/writing-processors.md](../docs/guides/writing-processors.md#deploys-and-rollbacks): each event has one turn, under the code that
runs then; no turn passes while no code runs; a changed state version folds the whole history. These were rejected on paper; none was built.

| Option | Why not |
|---|---|
| Refuse a lower version with another declaration | A rollback is what an operator does in an emergency |
| Register whichever worker connected last | An old worker that reconnects during an overlap would undo the deploy |
| Each leader follows its own highest worker, at once | After a node's restart the old workers can connect 50 ms earlier. They would pass over the new type's events and discard every state |
| Rebuild whenever the types change | It discards the state of a processor that is not deterministic, which did not ask for that |
| Keep a passed event for the first code that ever declares it | It breaks the stream's order, charges for years of history when a type is added, and charges twice when producers write both names during a rename |
| Make every record pending while there is no worker | Each ordinary deploy would cost a commit for each stream with an outcome, and a retired processor would be behind on every stream for ever |

## The mechanism

- **One registration for the cluster.** The metadata leader sees all workers in the nodes' statuses, and registers a lower version once it
  has been the highest for 5 s (`RegistrationPolicy`). The delay is a judgement, not a measurement: 100 reconnect intervals, and under the
  shortest TTLs in use. A leader delivers only to workers that declare what is registered, so a wrong decision gives no wrong type or state.
- **Generations instead of a pass over all streams.** A partition numbers each change of a declaration, and each start and end of an absence
  of workers. A head stores the generation in which it was written. Nothing was appended since, so all later changes happened at its next
  offset, and `HeadUpdater` applies them when the head is read. An event costs a few comparisons and map lookups more. An unchanged
  deploy costs two log commands for each partition, or none if the workers overlap, and reads no stream (`DeployTest`).
- **Lag includes a pending rollback or rebuild**, since lag 0 had hidden the first fault.
- **Old data.** The release stored a `LATEST` processor's first event, not its registration's offset, which lies somewhere after the last
  earlier event of its types. A rebuild takes the lowest possible offset, which is exact for every stream created after the registration.
  On an older stream it can fold an event of a new type from just before the registration into the state. The highest possible offset
  would have kept the fault on all existing streams.

## The simulation

Every third seed starts and kills workers with random versions, types and state versions, beside all other faults. `DeployChecker` keeps each
event and registration of the committed log, and computes which events must, may and must not have output, and each stream's final state.
Half of the node processes backfill one stream every 2 s, so that several deploys pass before a head is updated.

The first 9,000 seeds had 6,288 rollbacks, 8,449 changes of the state version (both counted for each partition) and one violation, seed
5565. Version 2's first worker connected while version 4's registration was in the leader's queue. Its commit followed that registration in
the log, and passed over two events that version 4 declares. I had assumed that a commit in flight was harmless because its records precede
the registration. A commit's condition now names the declaration's generation, with a direct test and a mutant.

After that fix, seeds 0 to 11,999 had 8,246 rollbacks, 11,144 changes of the state version and no violation.

The extra log command changed every seed's run, and seed 159 then reported dropped evidence. The check was wrong: its 120 s ran from the end
of the faults, and it sampled a reply that arrived some 400 s into the run before its commit. Each proof now has its own 120 s.

## The cost of an event

Thread CPU time to append, deliver and commit one event in `PartitionFixture`, on 2,000 streams. Each figure is the median of one JVM's rounds
of 100,000 events, run alternately on a shared machine. The ranges overlap and the noise hides anything under about 10%.

| | Microseconds | Bytes allocated, last three runs |
|---|---|---|
| Before | 7.6, 8.2, 6.9, 8.5, 7.7, 8.0 | 8,150, 7,888, 7,955 |
| After | 6.7, 8.9, 8.5, 8.0, 9.0, 9.6 | 8,072, 8,092, 8,220 |

## What remains

A newer version whose workers are all gone for over 5 s, while older ones stay connected, cannot be told from a rollback. A worker that
vanishes without closing its connection counts as running for the 3 s of its timeout.
