# The baseline

Tag `baseline`, commit `144392833480`: the first commit on which the demo and `bin/test` were seen to pass from a fresh clone, with the three
benchmarks. No tuning had been done on a running cluster.

One run each, on 12 cores of a 32-vCPU AMD EPYC VM with 4 more for the load and the mocks. Another benchmark used the other 16 cores and the same
disk at the time, so these are if anything pessimistic. Every run had zero violations.

| Benchmark | Result | Floor | Goal |
|---|---|---|---|
| `deploy-storm` | `resume_p99_ms` 5,279, `resume_max_ms` 5,310, no append refused | 4,000, 5,000: **missed** | 1,500, 2,000 |
| `latency --seconds 30` | `effect_p50_ms` 3.22, `effect_p99_ms` 8.16 | 6, 12 | 3, 6 |
| `throughput --keys uniform` | `events_per_second` 22,064 for 180 s, `events_per_cpu_second` 2,183 | 16,000, 1,300 | 40,000, 3,300 |

On a quiet machine, three later runs of `deploy-storm` on this commit gave 3,535, 3,587 and 4,449 ms.

The Zipf row was not run on this commit. Its hold could also pass there while the busiest lane fell behind, which was fixed later.

`bin/test` took 12 min 56 s on 10 cores of a busy machine.

## A wrong guess
Storage and consensus were expected to dominate, and the design had spent its effort there. They did not dominate the storm: a third of each node's CPU
went to the JIT compiler. See deploy-storm.md.
