# Testing consensus, the log, the disk check and the scheduler

A model tester ran commit b14aa831 as separate processes on one busy machine. Causes and fixes come from reading the source.

## Finds

Each has a script in `repro/` and a note. Each script failed in every run, at least three, and its control passed once.

| Rank | Script (`consensus__`) | What happens |
|---|---|---|
| 1 | `resolved_repeatable_call_overwrites_the_next_effect` | A true `resolve --fulfilled` skips the lane's hold, so the provider writes `basic`, `pro`, `basic` |
| 1 | `denial_after_unknown_outcome_skips_the_lapse` | The path that a 409 advises accepts a denial before the lapse, and a resubmit charges twice |
| 1 | `sole_node_discards_event_that_its_state_still_has` | After damage at the end of its log, a sole node drops acknowledged events that its intact database has |
| 2 | `eight_lost_calls_stop_a_healthy_provider` | Eight unanswered calls stop a provider until `call_timeout`, without a probe. Other streams' work expires |
| 2 | `one_slow_call_blocks_the_probes_after_a_401` | After one 401, no probe starts until every earlier call has ended. Other streams' work expires |
| 3 | `one_streams_404s_take_most_of_the_rate_limit` | One stream's rejected targets leave the others 52 of 200 calls a second |
| 3 | `other_nodes_ignore_retry_after_of_an_account` | Other nodes send 300 calls within an account's `Retry-After` |

## The record of clients' requests

`audit/run.py orders` is new. Each stream has 12 processors by default, which deduplicate orders, carry declined amounts forward and refund failed shipments.
An operator reruns, resubmits, repins, resolves, and restores from the archive, sometimes again before confirming. Providers give replies that prove nothing.
The checker reported all seven mutations of its self-test. The other workloads and CI's commands are unchanged.

| Workload and seed | Setup | Obligations | Node faults | Violations |
|---|---|---|---|---|
| `ledger` 9101 | 4 nodes, `--replace-after 8s` | 12,161 | 19 | None |
| `ledger` 9103 | A restore from copies | 8,738 | 22 | None |
| `ledger` 9104 | 5 replicas, two lost disks | 13,359 | 17 | None. One node exited on SIGKILL, which fits the kill timer but was not traced |
| `lifecycle` 9102 | 4 nodes, 2 restores | Not totalled; 3,007 steps | 5 | None |
| `orders` 1 | 3 restores, 47 repins | 7,142 | 4 | None |
| `orders` 2 | 3 bulk reruns, 15 resolutions, 94 resubmits, 24 repins, 4 restores | 19,613 | 17 | 9 `order_paid_twice`, 1 `reordered_effect` |
| `orders` 3 | 24 processors, 4 nodes, 258 resubmits, 103 repins, 8 restores | 29,747 | 13 | None |
| `orders` 4 | 5 replicas, TLS, 93 resubmits, 57 repins, 5 restores | 14,265 | 7 | None |

In all nine double payments, a rerun repeated a declined charge whose amount had been carried forward: the known `deploys__rerun_charges_declined_amount_that_next_invoice_included`.
The reordered effect belongs to a resolved `repeatable` call, as in the first find. Seeds 1, 3 and 4 ran with `--procedures resubmit,repin,unproven,restore`, which avoids both bugs.

The mapping from checks to promises is model-made, from the checks' names and the workloads' source.

| Coverage | Promises |
|---|---|
| Checked | B1–B4, B8, G1–G5, G9, G10, EF2, EF3, EF6, EF8, EF11, RP2, RP7, AR1, AR2, RT4, ER1, ER3, ST2, ST3, ST5, ST6, WT1, WT2, WT5, FD1, FD2, PR1, PR3–PR5, PR11, DP1, DP2, DP7, DP9, TR1 |
| Checked in part | G13, EF1, EF4, EF5, EF7, EF9, EF10, EF12, RP8, AR3, AR4, AR6, RC2, RC6, RT2, RT6, ER2, ER4, OP1, OP9, ST1, ST4, ST8, MO2, PR2, PR8, PR10, PR12, DP5, DP8, DP10, DP11, WK1, WK2, JC1, JC4, CN2, CN3, TR2 |
| Only as suspicions, which depend on timing | B6, G7, SC1, SC2, OP3 |
| Not covered | Every other promise. That includes all speeds (B5, B7, B9, G11, RP12), wrong clocks (G6), power loss (RP1), forced recoveries and the decisions after lost history, upgrades, security, the CLI, recipes, imports, resolvers, the `rest` and vendor connectors, and the Python and TypeScript SDKs |

The repins all stay within one account, and the resubmits of `orders` are all of declined refunds.

## What else held

- **Restarts beside dead nodes (RP9).** Single nodes restarted for 110 s each with one of three and two of five down: by SIGTERM, by SIGKILL, without the witness, and with an interrupted start. Every node became ready, and all 1,224 acknowledged events kept their offsets.
- **Partial damage of one disk in three (RP2, RP4).** Ten kinds of missing, zeroed or old parts of the data directory, half of them without the witness, while the only other holder of the events was down. The cluster was unavailable until that node returned, and lost nothing.
- **A flipped bit in the middle of the log.** A sole node exited. `--force-recovery` then kept all six events, also on the sole survivor of three.
- **400 partitions on three nodes.** Ready in 7.6 s. None of 6,000 appends failed, through a SIGKILL and a restart.
- **`disk_full` for 20 minutes (RP10),** on one node with 1,024 file descriptors. Effects kept their rate of 15/s, and appends got 503. Appends were accepted within 10 s of freeing space.

## Leads

- While `disk_full`, compaction is off but each partition still flushes every 5 s. Table files grew by 280 a minute, to 5,585, and a listing slowed from 0.04 to 0.54 s. Hours of that are untested, also on a full minority whose partitions keep taking appends.
- A sole node whose `raft/wal`, `state` and `metadata` were deleted started as an empty cluster with providers unpaused, although its marker and witness remained. Seen once.
- By reading: a refused denial suspends resends until 30 s after the lapse (`HeadProgress.awaitsDenial`). With `request_lifetime` near half of `key_retention`, that can outlast the key window and cause a needless `outcome_unknown`.
- By reading: resuming one account ends the `Retry-After` of every scope of its provider, if that request raises `resume_count` (`ScopeLimit.endsRetryAfter`).
- By reading: `RocksResources.largestStoreBytes` never falls, so the threshold of `disk_full` stays high after a trim or a move until the node restarts.
- Not run: the shared limits of `CleanupRunner` and `LaneHoldRunner`, exhausted inodes, dropped unsynced writes, slow links with large appends, and mass expiries during a change of leader.
