# `deploy-production` misses promise 5 (open)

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
| 0.2.0, and 0.2.0 with [the withdrawn work](../experiments/withdrawn-features.patch) | 5,357, 4,923, 4,286 | 2,544, 2,468, 2,947 |

- **Not kept:** the small changes. They were faster in each of their three pairs, but the worst run stays over 5 s.
- **Next:** The withdrawn work halves the nodes' CPU time (19 to 22 s against 36 to 42), and that of the workers falls by about 40%. Its journal credits a third of the nodes' time to commits that carry splices of a large state value (`ValueDiff`).
  It also keeps a waiting host's event in memory, and spaces entries under a backlog. None of these was measured alone. Splices change a replicated command, so they wait while wrong answers have fixes left to try.
