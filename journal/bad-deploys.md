# Undoing a bad deploy, and importing history

## The problem

In a trial of the release, cancelling 5,000 wrong obligations took 1.8 hours, one CLI call each. Nothing could stop one processor or run its events
again, an old jar revived a retired processor, and an imported invoice of 2024 was charged.

## Decisions

The alternatives were rejected on paper; none was built.

| Decision | Alternative | Why not |
|---|---|---|
| An import is a flag on the record | An offset up to which the stream is history | Imports and live events could not interleave |
| A pause is an absence of workers, and the state machine refuses results in flight | Stop only the dispatcher | A late result would record obligations after the operator had cancelled "all" |
| A removed id stays registered, and its worker is accepted | Refuse the worker | A rollback to an old jar would stop its other processors |
| The client drives a bulk action in pages of at most 512 items and 4,096 records | A replicated job | It needs its own state, status and cancellation. Pages are idempotent, except skip, which has a time bound |
| A merge join finds an event's obligations | An index from events to obligations | Every event would pay for it |
| A rerun marks events, and the stream's last page starts one rebuild | A rebuild for each page | Quadratic in the stream's length |
| The processor's version identifies a rerun, and is part of its keys | An id that the operator chooses | Two operators would rerun one event twice |
| Events from before a restore are refused | Give their reruns a doubt | A forgotten rerun by another version has other keys, which no lookup would ask for |

An ordinary event gains two bytes in its commit and two in each obligation, for the version, and a few field checks. That cost was not measured.

## The simulation

Seeds from 1,000,000,000 add imports, pauses, rollbacks, bulk cancellations, resubmits and reruns in pages of 1, 3 or 100 to all other faults, so the
lower seeds keep their runs. `RerunChecker` requires that at most one run of an event has effects. Seven of the first 150 seeds failed.

| Seeds | Violation | Cause | Fix |
|---|---|---|---|
| 4 | `superseded` without a supersede key | The rerun dropped the key so as not to displace a later event's obligation | The record keeps the key |
| 3 | `expired` although the key had an effect | An older fault, since resubmits had never been simulated: after a restore, a resubmit reused a forgotten copy's key without doubt | The copy is in doubt. If that ends as `outcome_unknown`, the next resubmit gets an unused key, or no old obligation could ever be resubmitted |

After the fixes, 2,000 seeds had 14,725 obligations from reruns and no violation. `RerunMutantTest` detects all nine mutants, seven of them by the simulation.
One at first made its unit test loop without end, because the test processor set a due timer for each fired timer.

The checker exempts one case. A backup has an open obligation, the lost history cancels it and reruns its event, and the restored cluster sends the
original. The backup has no trace of the rerun, so the manual tells the operator to cancel again while providers are paused.

## Times

One run of one node, one worker and the Java client, all on three cores of a machine that was also running builds. The figures show how time grows, and
are no benchmark. Obligations were in streams of 1,000, and each import went to one stream.

| Seconds | 5,000 | 100,000 | 1,000,000 | 10,000,000 |
|---|---|---|---|---|
| List obligations by version | 0.6 | 3.0 | 21 | |
| Cancel, dry run | 0.2 | 0.9 | 13 | |
| Cancel | 0.4 | 2.5 | 33 | |
| Rerun, until every stream is rebuilt | 0.9 | 9.1 | 125 | |
| Import, until the state is built | | 1.0 | 9.3 | 108 |

Retrying 10,000 parked streams took 0.6 s, and skipping them 0.1 s. The node's resident memory was 1.0 GiB after 100,000 obligations, and at most 1.4 GiB after each larger step.

From 100,000 to 1,000,000 obligations, time grew 7 to 15 times, with a build on the same cores during the larger
steps, which also scanned the earlier steps' open obligations. A probe read a stream's head every 5 ms, in turn on 64 streams. Its slowest answer during any of the new operations took 161 ms.

## What remains

A rerun scans a stream from its start. Commit times can step back, so a binary search for `since` could miss events.
