# What a commit costs at low load

## The problem
At 417 events/s the release used two cores, 15 times an event's cost at saturation. The guess was that JRaft's threads were most of that, and that
[a core on the partition's own loop](consensus-core.md) would halve it. **The guess was wrong**: it saved 8%.

## Profile
Cores, and context switches a second, of three nodes and two workers during 10 s of `bench latency`, from each thread's `schedstat`. One run each on an
8-core virtual machine.

| Threads | Release | With the new core |
|---|---|---|
| Event loops | 0.56 (6,000) | 0.60 (6,900) |
| Peer I/O | 0.49 (9,100) | 0.44 (8,800) |
| Log writers | 0.43 (11,900) | 0.29 (9,800) |
| JRaft's other threads | 0.16 (3,900) | |
| Workers | 0.16 (1,500) | 0.16 (1,500) |
| The JIT, statuses, permits, RocksDB | 0.13 | 0.18 |

A context switch costs 30 to 90 µs in every row, whatever runs after it: the virtual CPU has halted, and its caches are cold. An event is three entries,
each of which wakes threads about 20 times. So the cost follows the number of wake-ups, and not the code between them. The floor of three replicas that each receive, sync and
acknowledge every entry is about 13 wake-ups for each entry, or 0.8 cores at this rate. Half of the release's cost therefore needs fewer entries or fewer replicas in each commit.

## Three ways to wake fewer threads
All are switches in [variants.patch](experiments/commit-cost/variants.patch), which applies to `6ec7502`.

| Design | How it works | What it costs elsewhere |
|---|---|---|
| A spare follower | The follower that the quorum does not need gets its entries every 100 ms, or at once if a commit takes 2 ms | A commit waits for one particular follower. A forced recovery from the spare one loses up to 200 ms more |
| A connection for each group | After its handshake, it moves to the partition's event loop at both ends, so no I/O thread is on the path | Two connections for each led partition, no coalescing, and encryption on the partition's thread |
| Deferred outcomes | An outcome whose lane has no successor waits up to 50 ms for another entry | Chained effects start later, and a crash leaves more calls in doubt |

`bench latency --seconds 12` on 12 cores of an otherwise idle machine, three rounds in turn, with zero violations. Each cell has the median and the range.

| | Cores | Effect p50, ms | Effect p99, ms |
|---|---|---|---|
| Release | 2.11 (1.91 to 2.19) | 2.98 (2.58 to 3.13) | 5.75 (5.12 to 5.97) |
| `6ec7502`, with the new core | 1.93 (1.92 to 1.94) | 2.77 (2.73 to 2.82) | 6.75 (6.42 to 6.97) |
| and a spare follower | 1.67 (1.65 to 1.87) | 2.91 (2.80 to 3.32) | 7.57 (7.40 to 7.91) |
| and a connection for each group instead | 1.80 (1.75 to 1.85) | 2.72 (2.63 to 2.86) | 6.42 (6.38 to 6.46) |
| and all three | 1.45 (1.38 to 1.59) | 2.64 (2.52 to 3.03) | 7.14 (6.73 to 7.94) |

Deferred outcomes were not measured alone. `O_DIRECT` with `O_DSYNC` took 144 µs and 61 µs of CPU for a 4 KiB write, against 175 and 83 with `fdatasync`,
in one loop of 500 writes. That is 2% of an event's latency, so it was not built.

## Decision
None of the three is used. Together they reach 0.69 of the release's cores, not 0.5. The spare follower and the deferral buy their CPU with a worse p99 and less slack
after a failure. The connections gain 7%, and would multiply a restarted node's TLS handshakes.

The p99 of `6ec7502` is 1 ms worse than the release's. That build also adds the scrub, the controller and the disk monitor, and the cause was not isolated.

Not tried: writing and syncing the log on the I/O thread that received the entry, and a socket that any thread may write to without a hand-off.
