# A restart of all nodes on too few cores

In [run 15 of the audit](audit.md#what-runs-14-to-16-found), appends needed about 70 s to recover from a power loss of all nodes during a drain.
**The cause is a lack of CPU: eight new JVMs shared four cores. A power loss without a drain takes as long.** The product was not changed.

## What the logs of run 15 show

| Time after the power loss | |
|---|---|
| 13 to 19 s | Every partition elects a leader |
| 20 s | Every node is ready, and about 11,000 requests are waiting |
| Until 67 s | Each period of 5 s has 100 to 2,054 acknowledgements, of 2,085 offered. The recorder's backlog grows to 26,000 requests |
| 77 s | The drain ends |
| 112 s | The backlog is 9,056 |

## The reproduction

[A patch](experiments/cold-restart/scenario.patch) adds a scenario to the audit's driver, with the setup of run 15: four nodes and four workers on four cores,
TLS, no start-up cache, filler, and Balsa's peak with bursts. The build was `4b834e8` with the shutdown change of `ee74515`, so it lacks [the change to TLS handshakes](tls-handshakes.md).
Tests used the rest of the machine, whose load average reached 108 on 32 cores.

```sh
git apply journal/experiments/cold-restart/scenario.patch
journal/experiments/audit/run.sh cli/target/surety cli/target/surety run 0 cold-restart    # 18 minutes, 6 cores
```

The time runs from the start of the outage until at most 1,000 requests are waiting, which the recorder reports every 5 s. That is later than the audit's 70 s, which ended when the backlog stopped growing.
The CPU shares cover the time after the restart or the pause. Each cell has three runs, and the outages were always in this order.

| Outage of all nodes | Time, s | Idle CPU, % | JIT compilers, % |
|---|---|---|---|
| Power loss during a drain | 99, 126, 136 | 0, 0, 1 | 24, 34, 33 |
| Power loss without a drain | 108, 133, 137 | 0, 0, 1 | 24, 34, 33 |
| SIGSTOP for 20 s during a drain, which keeps the compiled code | 42, 42, over 42 | 1, 2 | 18, 16 |

A time limit on the third run ended it 42 s into its last outage, with 2,702 requests waiting and no CPU shares.
The first run's compiler shares omit threads that had exited. Only that run continued to the checker, which found no violation in 203,290 events and 508,870 obligations.
Nodes were ready 30 to 41 s after a power loss, so the pause also leaves a smaller backlog. But appends exceeded the offered rate within 10 s of the end of a pause,
and only 19 to 48 s after the new processes were ready.

In the second run, from 40 to 90 s after the first power loss, the compilers used 41% of the four cores, and the nodes' event loops 28%.
Leaders lost their quorum 27 times during the recovery of run 15, but never during the first run's two recoveries from a power loss, which were slow too.

## Other explanations, and failed measurements

| Guess | Evidence |
|---|---|
| Snapshot copies delay appends | The second row has none. Nor had a rehearsal whose filler failed: its drain ended after 20 s, and its backlog after 89 s |
| Client timeouts cause ever more TLS handshakes | In the second run, the nodes had accepted 971 connections after 43 s, and only 17 more after 117 s. Appends stayed below the offered rate until 70 s. The cost of the first 971 is unknown |
| The nodes' start-up cache removes the delay | Not in one rehearsal: nodes were ready after 30 s and the backlog grew until 54 s, against 18 and 44 s without it. A build shared the cores from about 75 s, which invalidated the rest of it and the next rehearsal |
| A profile shows the event loops' work | Flight Recorder took only 326 samples in 70 s on three nodes. That run recovered after 174 s, but is not comparable: the recorder also triggered JRaft's [SIGUSR2 handler](audit-replication.md), which wrote about 380 MB |

## Open

- The leader balancer does not know that a node is draining. Of the 31 transfers during the recovery of run 15, 9 went to that node, which had to give each leader up again.
  The drain added no measurable time here, so this was left.
- The same outage was not measured with more cores. For restarts with enough of them, see [recovery tuning](recovery-tuning.md).
