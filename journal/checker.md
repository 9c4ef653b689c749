# Judging a run from outside

## Problem
A duplicate or a lost effect is invisible in the product's own counters, which come from the state that is wrong. The judge has to use
only what clients and providers saw, and has to cope with a throughput run: ten million events, thirty million records.

## Which side is read first
The obvious order reads the providers' log and then the streams. It races: an obligation can be fulfilled between the two reads, which
looks like a missing effect, and a request can land after the log was read, which hides the worst violation (the effect of an expired
obligation). So the checker reads the streams first, each until it has settled, then waits until no mock has a commit pending, and reads
the log last. The log then has every effect of every outcome. This also allows a run that leaves a backlog open on purpose.

## The join
| Option | Verdict |
|---|---|
| Group the log by stream, in the heap | About 300 bytes an entry as objects (estimated), so gigabytes. Not built |
| Spill the log into buckets by stream | The vendors' formats do not carry the stream, and one 50M-event stream is one bucket. Not built |
| Two open-addressing tables of 64-bit digests in mapped files: sent events by (stream, id), obligations by (provider, key) | Chosen. 48 bytes a row |

Order needs no sort. Each obligation's row names its nearest fulfilled predecessor in the lane, and the log is replayed in the order of
the mocks' actions: a send or an effect whose predecessor has no effect yet is a violation. That is stricter than comparing the effects'
times, since it also catches a successor that was sent early and happened to land second. No clock is involved.

10,020,000 generated events in 60,000 streams took 92 s on four shared cores with `-Xmx512m`: 84 s to generate, parse and check the
streams' JSON, and 9 s for the log. The chance of a digest collision at that size is about 3 in a million a table, and it would show as
a false violation.

The checker derives the expected obligations from each event's data, with its own model of the example processors. A load generator
therefore records only a digest of what it sent.

## Linearizable reads without a search
A general linearizability checker searches for an order. An append-only log states its order in its offsets, so three local rules are
enough: a read ends no earlier than anything acknowledged or read before it began, all reads agree on each offset, and no event is
stored after one that was sent after its acknowledgement. Readers and writers are pinned to one node each, because a client that follows
the leader never asks the deposed one.

## What counts as over the rate limit
A count per calendar second depends on where the seconds start, and a strict sliding window fails whenever a busy machine delays the mock
for a few milliseconds. The rule is the provider's own: a token bucket of the configured rate that holds one second. It allows up to
twice the limit in one second after an idle one, so the report also has each provider's peak per sliding second.
That rule missed a real excess, and [was replaced](fault-test-strength.md#the-rate-checks).

## Faults without root
| Fault | Chosen | Not chosen |
|---|---|---|
| Partition | A TCP proxy per ordered pair of nodes, which holds bytes in one direction and later delivers or drops them | `iptables` and network namespaces need root |
| Slow or full disk | A 70-line `LD_PRELOAD` library, switched through a shared mapping | A small mount needs root and cannot be slow. Filling a disk would not touch a preallocated log |

The proxy cannot lose single packets, and the library cannot drop unsynced writes. Both need separate machines.

## Can the run fail?
The two lagging-replica faults first kept the node with the good disk down for a fixed 8 to 10 s. On a busy machine a node took 7 to 19 s
to become ready, so the window could end before the election that it is meant to provoke. It now starts when the damaged node answers.

To test the test, the disk check was changed to accept one other voter's report instead of all, as an ordinary Raft library does. A
45-second run of those two faults at 100 events/s then reported 902 lost events, 374 stale and 575 divergent reads, 593 log entries
without an obligation, 8 duplicate effects and 4 effects of expired obligations.

## The mocks' times
`request_lifetime` is 5 s and `lookup_lag` 1 s, so a dropped chat call blocks its lane for about 6 s. Balsa's hottest stream sends
1.1 chat messages a second to each target, so such a lane drains between doubts. `payments` and `reviews` keep keys for 10 minutes: they
have no `request_lifetime`, so their key window has to outlast any outage of a run. `sandboxes` can, and prunes
after 60 s.

`instant` keeps key digests in 512 off-heap tables, because a node kill makes resends that only real deduplication can tell from
duplicates. On three cores it served 90,000 requests/s in the first 8 s and then 107,000 and 122,000.
