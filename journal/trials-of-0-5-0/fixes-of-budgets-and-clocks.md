# Test of the fixes for budgets, membership and clocks

A model tested 45ca94f3 on real processes. Each control passed in one run.

## Finds

| Rank | Script (`budgets__`) | Failed | On 0.4.0 |
|---|---|---|---|
| 1 | `rebooted_minority_of_wrong_clocks_sends_and_expires_early` | 2 of 2 | Fails too |
| 1 | `one_late_clock_revives_expired_tokens` | 2 of 2 | Passes |
| 1 | `rotation_beside_an_early_clock_keeps_the_old_secret` | 2 of 2 | Fails only after the clock's correction |
| 1 | `rebooted_first_nodes_create_a_second_cluster` | 1 of 1 | Fails too |
| 2 | `one_wrong_clock_of_four_stops_due_effects` | 2 of 2 | Passes |
| 2 | `failing_accounts_stop_the_healthy_accounts_of_their_provider` | 2 of 2 | Passes |

The clocks' majority, the tokens' expiry, the member file and the scheduler's bound did not hold.

## What held

Two runs upgraded three nodes from 0.4.0 one by one under load. They then killed a worker and a node, paused a node, and stopped a worker. They had 3,850 and 3,944 events on 78 streams. States moved between 0 and 40 small keys, across the threshold for encoded inline state. Six streams also changed 20,000 keys with each event, on workers with 384 MiB. Each event emitted a checksum of the state, which a model checked.

In the first run 75 streams matched, and in the second 76. The others were still behind at the end, and in the second run their checksums so far matched. The same streams stopped at the same events on 0.4.0. Those events have 300 KB, and the test's processor calls `event.data()` 20,000 times, which is the likely cause.

## Read, but not tested on their own

No defect was found by reading in the lanes' archive waits, the task budgets, the skipping of erased timers, the followers' budgets, the workers' output memory, the asynchronous apply of metadata, or the probes beside lost calls (64604a0c). The original scripts were not run again. No fix for group H's rows `replicas__*` or for the lost identity file was among the commits read.

## Adapted scripts and tests

The scripts of the budgets, of the two clock bugs and of the emptied nodes equal their originals after formatting, as do the support files of `limits`, `scale`, `zones` and `leads`. The changes to `ErasureSimulationTest` and `SnapshotLoadTest` were not reviewed.

## Leads

- `--config` has no limit by heap, so a file of 120,000 accounts may end a node with 256 MiB at every start. Accounts that are added one by one are not limited either.
- A client that closes its output after its request now loses its wait. The manual says so, but the append with a wait worked before.
- `Partition.releaseWhenWritten` keeps the node's one slot for a large configuration until its partition has no write backlog. Sustained writes could delay the other partitions' configuration.
- `ReceiveBudget` admits an append above its limit only when it is unused. Steady large appends of other groups could starve it.
- One running event that holds an eighth of a worker's heap in outputs keeps its processor's other streams from starting there.
