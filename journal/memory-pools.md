# Pools instead of heap shares

## Problem
Release 0.3.0 gave each of 17 queues its own fraction of the heap. They added up to 98/64, on the argument that sizes are upper estimates and that not all fill at once.
Nothing checked that. Each user also kept its own count of what to release, so a missed release was invisible and permanent.

## Options
All were judged by reasoning. None was measured.

| Option | Verdict |
|---|---|
| Shrink each share until they fit | Every queue loses 40%, also when it is the only busy one |
| One counter for each pool | Deadlock: calls fill the pool and wait for memory for their replies |
| Headroom for later stages | Stalled replies or tails then block the earlier stage, which had its own share before |
| A stage may hold three times what is free, as in a switch's shared buffer | No constants, but one oversized state leaves nothing free, and its own delivery then waits for any socket that holds a byte |
| **Each stage keeps an eighth, and borrows the rest** | **Used.** The sum is exact, and no stage depends on another's release |

A pool has no counter of its own: a stage's limit is computed from the other stages' counters, of which there are at most two. So two stages that reserve at the same instant both see each other's amount, or one does, and the sum holds.
Most stages also have a cap. A first stage that filled its pool would admit bodies that routing has to refuse after they were parsed.

## Owners
A `BudgetReservation` is what one owner holds of any budgets. Closing it releases all, and makes later calls do nothing, so callbacks that outlive a term or a request need no flag.
Releasing more than the owner holds throws. Budgets list their open reservations, which the metrics show by owner and the simulation requires to be empty at its end.

**What failed:** the pools are static, like the heap, so servers in one test process share them. `EventApiTest` then saw the request that another test's stub never answers. Each server's gauges now count its own holdings.

## What it costs
| Stage, with a heap of 2 GiB | Before | Now, when alone |
|---|---|---|
| Connections without a token | 4,096 | 2,048 |
| Calls with small payloads | 8,192 | 6,144 |
| Pages being read | 128 MiB | 96 MiB |
| Lanes | 256 MiB | 192 MiB |

The first showed at once: 4,000 connections to one node that were opened together, by a starved client, were closed before their first request. The `overload` benchmark opens 512 at a time.

Not in any pool: each partition's hosts, cached heads and deferred entries, which shrink with the write buffers, idle connections, and the send buffers to peers.
So 60/64 bounds the reservations, and not the process. `ResourceBoundsIT` runs nodes with 256 MiB.
