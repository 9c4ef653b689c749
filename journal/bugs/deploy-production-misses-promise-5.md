# `deploy-production` missed promise 5

- **Now:** At `415c31af` the p99 is 2,904 ms, and 4,988 on a contended host: [the profile](../where-the-time-goes.md). The rest of this entry is of earlier commits.
- **Source:** known bug 15. `bin/surety bench deploy-production` measures it; no test asserts a speed.
- **Cause:** The storm is bound by CPU. The three nodes use 38 to 57 CPU seconds and the two workers 15 to 20, on 12 cores. A profile of the nodes is flat:
  reads from RocksDB take 11.5% of the Java threads' samples, and the check of each result's JSON, which I had suspected, 3.5%. It was taken on a busy machine.

Each pair ran alternately, three times, on an otherwise idle 32-vCPU AMD EPYC virtual machine. The figures are `resume_p99_ms`. The host's speed varies more than the small changes gain.

| Comparison | First | Second |
|---|---|---|
| `b8d5001`, and that with huge pages, no cached profiles and all compiler threads in the workers | 6,797, 5,638, 5,087 | 6,282, 5,540, 5,750 |
| `cee4c3c`, and that with [those flags, a backoff of provider handshakes, one peer thread, huge pages for glibc and one TLS arena](../experiments/storm-small-changes.patch) | 6,558, 5,151, 4,863 | 5,869, 5,046, 4,556 |
| Before and after the bounds on attributes and waiting hosts (`b51da5a`) | 4,936, 4,577, 5,155 | 4,896, 4,536, 5,410 |
| 0.2.0, and `477b5a9d` | 4,770, 4,827, 4,408 | 4,919, 5,079, 4,662 |
| 0.2.0, and `f71734ea` | 4,550, 4,605, 4,679 | 5,780, 5,096, 5,109 |
| 0.2.0, and 0.2.0 with [the withdrawn work](../experiments/withdrawn-features.patch) | 5,357, 4,923, 4,286 | 2,544, 2,468, 2,947 |

- **Not kept:** the small changes. They were faster in each of their three pairs, but the worst run stays over 5 s.
- **Not kept either:** [a patch on `e9bac1ab`](../experiments/storm-credit-and-permits.patch) that changes no replicated command or stored format. It gains about a tenth, but its worst run stays over 5 s. See below.
- **Next:** The withdrawn work halves the nodes' CPU time (19 to 22 s against 36 to 42), and that of the workers falls by about 40%. Its journal credits a third of the nodes' time to commits that carry splices of a large state value (`ValueDiff`).
  It also keeps a waiting host's event in memory, and spaces entries under a backlog. None of these was measured alone. Splices change a replicated command, so they wait while wrong answers have fixes left to try.

## Flags, threads, credit and permits

Fifteen changes were combined in a two-level factorial design on `e914027a`, with one run for each combination, ended before the checker. The table has the mean p99 with a change minus that without it,
over the 15 runs in which the host was quiet. The first three runs are omitted, so the design is incomplete, and an effect under about 250 ms may be noise. The unchanged build took 5,409 ms, and the best combination 4,192.

| Change | ms |
|---|---|
| **Workers with huge pages, no cached profiles and all compiler threads**; **with 2 carriers at first** | -303; -206 |
| Always 4,096 permits; a fixed credit of 128 deliveries | -277; -212 |
| **Lost deliveries move after 200 ms**; **one peer thread for 8 cores** | -244; -228 |
| 768 MiB for RocksDB; huge pages for glibc; entries 25 ms apart under a backlog | -182; -83; -23 |
| One TLS arena; 4 collector threads; a backoff of handshakes; one thread in the common pool | -2; 8; 73; 103 |
| `--threads 2`; workers with a young generation of 256 MiB | 157; 226 |

Fixed permits would leave more attempts in doubt after a crash, and a fixed credit would limit handlers that block. So the patch has the four changes in bold, a credit that falls to 128 while a worker reports a backlog,
and a permit limit that also grows with a short wait for a connection. Every checked run had zero violations. Figures compare only within a row.

| Runs | Without | The four in bold | The patch |
|---|---|---|---|
| On `d177cc12`. Those of the patch ended before the checker | 4,737, 5,162, 4,977 | 4,732, 5,199, 5,200 | 4,431, 4,481, 4,350 |
| On `e9bac1ab`. The host withheld about 50 CPU seconds from each run with an asterisk | 8,519\*, 6,603\*, 4,674 | | 5,777\*, 4,735, 4,516 |
| Repeated once because of that, on a quiet host | | | **5,200**, 4,506, 4,493 |

The four in bold gained nothing by themselves, against the design's estimate. One pair of `throughput --keys uniform --seconds 30` gave 36,827 events/s without the patch and 39,005 with it.
The event loops still use about 21 of the nodes' 36 CPU seconds. On a busy machine, no caller's reads from RocksDB took over 4% of their samples, so a waiting host's event was not kept in memory.
The patch has an untested risk: while a worker stays backlogged, a partition with nearly 128 hung deliveries has little credit left.
