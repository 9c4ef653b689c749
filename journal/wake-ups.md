# Fewer wake-ups at low load

## Problem
At 417 events/s, 0.3.0 uses 1.8 cores, and the floor was 0.8 of that. [The cost follows the wake-ups](commit-cost.md): about 65 for each event, in three entries.
A profile on a shared machine had the peer network at 27% of the nodes, the log writers at 19%, and the followers' and leaders' Raft steps with their polling at most of the loops' 38%.

## Options

| Option | Wake-ups saved for each entry | Decision |
|---|---|---|
| One peer thread for 8 cores instead of 4 | Up to 1: both followers' messages share one | Kept |
| An I/O thread or the log writer runs a routine append or acknowledgement itself, under the replica's lock | 2 on the followers, and 1 on the leader, which wakes only for the acknowledgement that commits | Kept. It replaces the deferral of a leader's own acknowledgement |
| An outcome waits for the next entry | Most third entries | Kept, for a narrow case |
| A spare follower that gets its entries late | About 5 | Not built again. The third copy of an acknowledged event would lag, which is less slack |
| A socket that any thread writes | 3 | Not built. TLS records must keep their order, so it needs a lock around Netty's pipeline, or a transport of our own |
| The log writer on the I/O thread | 4 | Not built. A slow disk would stall forwarded requests, and a leader could not commit through its followers |

**Inline handling** changes no rule of the protocol: to the core it is a message whose `runPending` comes late. It applies only in the current term, without a change of voters, and on a leader that has sent everything.
A follower delivers at its next heartbeat, or after 32 entries or 256 KiB. The metadata's followers still deliver at once.

**Deferred outcomes** had been rejected, because chained effects start later and a crash leaves more calls in doubt. So an outcome now waits only if it is `fulfilled`, the provider has keys,
and no obligation, live tail or processor of outcomes waits for it. A crash or a change of leader in those 40 ms costs one repeated request with the same key.
**A cluster with a processor of outcomes gains nothing from it,** and the benchmark has none.

## Each gain
Hundredths of a core in 12 s of `bench latency`, by [compare_variants.py](experiments/event-cost/compare_variants.py) on an otherwise idle machine. One run each, in two pairs. The second pair is higher in every column that it should not change.

| Pair | Build | Loops | Peer network | Log | Nodes | Workers |
|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 59 | 46 | 37 | 166 | 17 |
| 1 | Inline, and outcomes wait 25 ms | 43 | 35 | 30 | 134 | 16 |
| 2 | Neither | 64 | 45 | 39 | 170 | 19 |
| 2 | Inline | 50 | 47 | 40 | 162 | 20 |

Inline handling gains 5%, and the deferral about 14%. I had expected the single peer thread to gain as much as either, but it does not show. With 25 ms the sum was 0.82 of 0.3.0, so the wait became 40 ms.

With 40 ms, one pair of `latency --seconds 20` on a shared machine had no violation, and is just at the floor:

| Build | `used_core_count` | Effect p50, ms | Effect p99, ms |
|---|---|---|---|
| 0.3.0 | 1.929 | 3.35 | 11.3 |
| New | 1.536, or 0.80 | 3.08 | 12.4 |
