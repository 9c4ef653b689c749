# 100 times Balsa, and the archive's cost

Unless stated, a figure is one run on an otherwise idle machine with 32 AMD EPYC vCPUs. Runs of one build differ by 10 to 30% there, so only large effects show.
Profiles are from async-profiler on a busy 32-vCPU Intel machine. [summarize.py](experiments/zone-loss/summarize.py) prints a report's main figures.

## The bottleneck at 42,000 events/s
`zone-loss --rate 42000 --cluster-cores 0-23 --load-cores 24-31`: 6M streams on six nodes with 4 cores each, which is half of the target's cores. **These runs skipped the checker.**

| Variant | Steady append p50, p99, ms | Resume p99: deploy, zone, s | Final backlog, s | The loops of one node, % of a core |
|---|---|---|---|---|
| Two event loops, the old default for 4 cores. Phases of 30 s | 968, 6,550 | 10.8, 20.5 | 26 | 85, 84 |
| HTTP on the two standby loops, and 2 GiB for RocksDB. The host withheld 254 s | 2,388, 9,618 | 19.6, 28.4 | 29 | 48, 38, 60, 59 |
| **Four event loops** | 22, 272 | 7.2, 7.3 | 7.7 | 61, 54, 53, 48 |

I expected the permit issuer or the uploads to be the limit. Both guesses were wrong: the issuer's thread used at most 9% of a core, and the uploader 4%.
Two loops were saturated while a quarter of the cores was idle, so a node now has one loop for each core, up to four. The second row is inconclusive, and was not kept.

The limit is now CPU time: 21.5 cores, or 510 µs for an event. Shares of the nodes at 21,000 events/s:

| Work | Share |
|---|---|
| Event loops. Reading heads from RocksDB is 3 points of it | 57% |
| Compaction, flushes and memtables | 15% |
| Peer network and log | 13% |
| Compiler and collector | 6% |
| Scrub and snapshot verification | 4% |
| Archive threads | 3% |
| Permit thread | 1% |

First requests have a p99 of 5 to 8 s without any fault. An ambiguous call blocks its lane for seconds, and by calculation the busiest streams' chat lanes are near their limit:
each gets 3 effects a second, and without keys each effect waits for an upload. I did not separate those causes.

A stopped node is killed by its own timer after about 16 s, and its ports then refuse connections. So its role binds them again, to keep the zone silent.

## The archive's 30% of throughput
The profile showed only about 8% for the archive, so I looked for throttles.

| Step | Events/s | For each CPU second | Of the plain run |
|---|---|---|---|
| Before, with 30 s holds | 25,196 | | 0.70 |
| Admission ignores two upload intervals of lag. A commit reserves while its provider's queue is under half a second of calls, and not only while it is empty | 28,243 | 2,696 | 0.70 of 40,257 |
| Also: a new lane waits for its upload without a first reconciliation, the permit limit grows faster, and the search allows for the archive's delay | 34,974 | 3,037 | |
| The same at a later commit, with 20 s holds | 33,547 | 3,078 | **0.86** of 39,067 |

**Much of the gain is the harness's.** A 6 s probe allowed a backlog of 0.24 s, and counted the constant wait for an upload as one. In the second row, probes that completed 30,500 to 33,700 events/s failed for that.
Probes now allow 0.12 s more, and the rule for a hold is unchanged. The product's changes were not measured one by one.
The price of the longer queue is that a restore can doubt another half second of a provider's calls.

In `deploy-production --archive`, the first step gave 3,534 ms against 4,195, and the others 3,356, 3,338 and 3,185. The last is **580 ms over its plain run, which misses the floor of 500.**
The first effect comes 250 ms later, and the nodes use 26.9 CPU seconds instead of 21.4.

## Calls that lag commits
In a deploy, 1,024 permits are too few while commits are slow, and the limit needed 24,000 calls on a node to reach 4,096.

| `deploy-production` | p99, ms | The old rule in the same series |
|---|---|---|
| A step of 1 permit for each call instead of 1/8 | 2,429 | 2,913 |
| Always 4,096, as a ceiling | 3,110 | 3,257 |
| **A step of 1 once more calls were delayed than there are permits** | 3,822, with 21 s withheld by the host | 3,257 |

The first rule would let one stalled commit double the calls to a slow provider. The kept rule does not, and later gave 2,480, 3,927 and 2,605. Its own gain is within the noise of these runs.

## Floors that are still missed

| Scenario | Ratio to 0.3.0 | Floor |
|---|---|---|
| `throughput`, uniform: events/s, and for each CPU second | 1.16, 1.17 | 1.3 |
| `throughput`, Zipf | 1.20 | 1.4 |
| `resident-deploy` | 0.82 | 0.7 |
| `full-restart` | 1.14, and 0.91 at `fda05257` | 0.7 |

The uniform profile is still [flat](event-cost.md): writing replies and requests to sockets is 9% of the nodes, and no other method of the product has 2%. Finding, parsing and encoding heads is about 3%, and
all of RocksDB's writing 10%. Those bound what resident heads and payloads outside the LSM tree can gain, so neither was built. Zipf keys got no new attempt after [the three earlier ones](hot-lane.md).

Without uncommon traps, the JVM also gives up intrinsics such as the allocation of a lambda. I guessed that traps without branch profiles would restore those and not slow the storm. That was wrong:

| Nodes' options, at 25,000 events/s beside another cluster | Nodes' CPU s | `deploy-production` p99, ms |
|---|---|---|
| Default | 213 | 2,480 |
| `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:-C1ProfileBranches` | 206 | 3,253 |
| Also the JVM's default inlining, in another pair | 198 | |

In `full-restart`, the compilers take 44% of the nodes' time and the event loops 38%. Followers that replay their logs are 3% of the whole. The nodes used 114 CPU seconds against 97 in 0.3.0, and I did not find why.
[Three attempts](storm-changes.md#full-restart) had already failed, and there was no new one.

`footprint` has 190 more `host_bytes` than 0.3.0 in both pairs, which is 4 MB a node. One class histogram of each build showed no class that explains it.

## On separate machines
**The question:** do six 8-core machines in three zones carry 42,000 events/s on 6M streams, through a deploy, the loss of a zone and a second deploy, within the floors and with no violation?
One 32-core machine cannot answer it. It gives each node 4 cores instead of 8, its survivors fell 7 s behind, all replicas share one disk, and a stopped process is not a silent machine.

The smallest cluster that answers it has ten machines: six with 8 cores for the nodes and workers, two for the load generators, and one each for the mock providers and the store.
A generator gets 8 cores for the memory that comes with them, because it checks 3M streams. Three runs are required.

### The machines
They were virtual, on AMD EPYC hosts with other tenants. Their traffic went through a tunnel in user space, which took about 0.9 cores on each node, and most of a core on the mocks' machine.
The hosts withheld CPU time ("steal") that varied from run to run and machine to machine, between none and half of a machine for tens of seconds. The lost zone was stopped and also cut off from the network.
**So these runs measure the hosts as much as the product,** and two runs of one build differ more than two variants.

### Attempts
Append times are those of the worst generator. Attempts 2 to 4 had phases of 30 s, and ended before the checker's verdict.

| Attempt | Steady append p50, p99, ms | Append p99 in the zone phase and in the second deploy, s | What it showed |
|---|---|---|---|
| 1. Two generators | 62, 2,446 | 30, 40 | A generator's tunnel was at 80% of a core. 38 obligations were still open at the checker's timeout |
| 2. Four generators. A call is overdue only after four times the node's own recent latency | 40, 306 | 17 or more, 37 or more (one generator had not finished) | One survivor lost half of its CPU time to its host, was found starved, and led nothing. Its machine was then replaced |
| 3. The same on the new machine | 29, 601 | 31, 39 | A saturated node was twice accused of not reaching a provider, so the rule of attempt 2 did not help, and was removed |
| 4. [Four times the admission window, and a call is overdue after 4 s](experiments/zone-loss/window-and-overdue.patch) | 59, 972 | 4.2, 18 | No accusation, and the slowest append of the zone phase took 7 s instead of 57. The survivors still carried only about 38,000 events/s during the repair |

Attempt 4 changed two things at once, for lack of time. Neither was kept as it was:
- The window admits 240 appends to a partition at a time. At 1,750 events/s a partition, it is the limit once an append takes 137 ms, which these machines often exceeded. A larger window was not measured under `overload`, whose floor has little margin. **It is the first thing to try next.**
- With 4 s, or even 2 s, a node whose calls really fail is found later than its test allows. The limit went from 1 s to 1.75 s. Four accusations in attempts 1 and 3 had ended within half a second, which that would have avoided. But the final runs still had accusations, so its gain is unproven.

**The 38 open obligations were no bug.** All that the report listed were at the provider whose calls need a lapse. The one that I traced settled 10.5 minutes after the zone's loss: a silent machine cannot prove that it has stopped, so its calls block their lanes for `max_sender_pause`.
The checker waits five minutes. On one machine, the exit of the stopped process is visible, which presumably hid this. I first raised the timeout to 15 minutes, which a second reader rejected as looser. The scenario now declares a pause of 30 s, as `restore` does.

### The three final runs
Default settings, phases of 60 s, four generators, and the checker on all 18,750,000 events and 6.4M obligations of each run. **None had a violation, and all missed the floors** but that of redundancy. Run 2 also met that of the first deploy.
Run 1 preceded the fix of the next section. The builds were those of `e11fd18a` (run 1) and `7e0feb10`, before they were rebased onto later, unrelated changes.

| Run | Steady append p99, ms | Resume p99: deploy, zone, second deploy, s | Backlog, s | Redundancy, s | Mean steal of the worst node and of the mocks, cores | Expired obligations |
|---|---|---|---|---|---|---|
| 1 | 8,195 | 19.6, 18.4, 88.6 | 52 | 83 | 1.7, 1.8 | 1.5% |
| 2 | 238 | 4.98, 10.4, 59.3 | 19 | 63 | 1.0, 0.5 | 0.6% |
| 3 | 17,848 | 21.5, 12.9, 96.2 | 53 | 66 | 1.3, 2.5 | 2.9% |

In runs 1 and 3, the median append of the steady phase took under 50 ms while its p99 took seconds, so a part of the partitions was behind. I did not trace why the leader penalty did not relieve them.
In run 2, the nodes and workers used 510 µs of CPU time for an event, as on one machine. At that cost four survivors need 5.4 of their 8 cores, before the tunnel, the steal and the repair.

### A node that kept one leader
In the first final run, two of the four survivors led 22 of the 24 partitions, still six minutes after the load had ended. The other two had been accused of not reaching the provider of the probes.
Such a node gets one leader until a call to that account succeeds, and no further call came. With many rarely used accounts, that could idle a node for 20 minutes at any time. The limit now ends 15 s after the fault has lapsed.
If the fault is real, the next calls fail again, and the longer lapse applies.

### The profile of a survivor
One node for 20 s during the repair and the second deploy of attempt 2, at 4.6 cores:

| Work | Share |
|---|---|
| Event loops | 65% |
| Of that: applying entries as a follower, instead of installing the leader's changes | 13 points |
| Of that: reads of RocksDB, mostly heads of streams, which overlap the row above | 13 points |
| Compaction, flushes and memtables | 11% |
| Collector | 7% |
| Peer network and log | 7% |
| Copying and verifying snapshots | 5% |

No Java method has more than 2.4% by itself. A new replica has to apply the entries after its snapshot, and I did not separate that from followers whose changes came late.

### Nine machines
**A second question,** because six machines did not hold the rate with a zone down, and the sizing guide needs a size that does: do nine? Their six survivors are the cluster that carried the load before the fault. That takes three more machines for one run.

They do. The unacknowledged appends at the end of the zone phase were under 800 for each generator, against 45,000 to 200,000 with six machines. No violation, and 40 refusals on the generator that I looked at.

| Steady append p99, ms | Resume p99: deploy, zone, second deploy, s | Backlog, s | Redundancy, s |
|---|---|---|---|
| 169 | 3.7, 10.3, 5.5 | 2.2 | 53 |

Four floors are still missed, three of them by a tenth or less. All runs together took 141 core-hours.

## Release 0.5.0 on separate machines
**The question:** where do the four survivors of six machines spend their time at 42,000 events/s, and do the changes to admission, repair and leader balance let them hold that rate?
One 32-core machine cannot answer it, for the reasons above. The smallest cluster is that of the final runs above: six machines with 8 cores, four generators, and one each for the mock providers and the store.

### Steps
Single runs, which ended before the checker's verdict unless [the final table](figures-of-0-5-0.md#zone-loss) has them. Times are those of one generator. I replaced two machines between runs, after their hosts had withheld 2.7 and 4.3 of 8 cores.

| Build | Append p99: zone phase, second deploy, s | What it showed |
|---|---|---|
| `4039806d`, with one slow survivor | 9.3, 18.4 | [The table before the work](where-the-time-goes.md#zone-loss) |
| The same without a slow survivor. Two survivors had `--threads 8` | 8.4, 8.8 | More loops gain nothing: the four new ones only split the HTTP work, and each loop still waited for a core 0.2 to 0.45 of the time |
| 0.4.0, without a slow machine | 5.9, 6.9 | It falls behind during the repair, and recovers by itself. **So most of the earlier collapse was steal time** |
| With [paced repair and the wider window](stable-under-load.md), [fresh snapshots](store-cost.md) and [no false accusations](saturated-or-sick.md) | 3.8, 10.8 | The repair no longer disturbs the load. One node stayed 10 s behind |
| Also: replicas that one failure elects get different loops | 1.3, 0.6 | The survivors hold the rate. This build also had ten minutes of other changes |

**The shared loop.** I first took the loops' total for the limit, and tried more of them. Samples for each thread then showed that only two of a survivor's four standby loops ever ran. They were assigned in index order, in which the partitions of one lost node alternate with the others'.
The node that stayed behind had two leaders on one loop, and its appends took 170 ms on average against 40 to 120 on the others. The replicas are now assigned in the order of their preferred leader's zone. A partition still keeps its loop, so two failures or later moves can put two leaders on one.

**Real packet loss.** In the fourth run, one node lost 5% of its packets and delayed the rest by 50 ms. It was reported as sick after 2.5 s, and its leaders were being replaced 0.4 s later. Another node was starved at the same time, so that run's latencies show nothing about the link.
