# Where TLS handshakes run

**Decision:** the API server computes handshakes on threads of its own. Calls to providers keep theirs on the event loop. All ports use
[BoringSSL](#boringssl-and-a-collapse-of-the-provider-pool). The sections before that one describe the JDK's TLS under Vert.x.

## The symptom

In [two audit runs](audit.md#what-runs-14-to-16-found), a node on a sixth of a core stopped most appends of the cluster and kept its leaders. The guesses were
faults in [the leader penalty](leader-balance.md#a-starved-node), and a script without TLS seemed to confirm one. Fixing it did not help the audit's case.

That case reproduced with the audit's own driver and a shorter schedule: four throttles of 28 s, alternately of two nodes, each with a new filler client of 2,500 events/s that
opens up to 768 connections. With the loads logged, the starved node's partitions ran for **less than 2% of the time**, for 10 to 25 s, so it looked idle and not slow.
In five thread dumps, both event loops that serve HTTP were inside the JDK's handshake task every time. An event loop handles all ready sockets before its queued tasks.
Each unanswered request makes a client open another connection, which adds another handshake.

The dumps showed P-384, which was first taken for the certificate's curve and then for a default of Vert.x. It is the clients' key exchange, chosen by their OpenSSL configuration.
Clients that prefer X25519 cost less, and were not measured in this experiment.

## Options

One run for each row, on 10 cores of a machine with other work. The histories were not checked. The thread dumps were taken in the second run.

| Handshakes run on | Filler events acknowledged in each throttle, of 70,000 | Fewest of the recorder's 2,085 events acknowledged in 5 s | Its largest backlog |
|---|---|---|---|
| The event loops | 11,363, 2,127, 22,356, 21,985 | 8 | 12,340 |
| The event loops | 2,154, 50,033, 40,402, 2,208 | 11 | 13,935 |
| 1 thread | 42,842, 47,463, 52,087, 54,534 | 1,464 | 1,385 |
| 2 threads | 40,750, 43,834, 62,498, 48,648 | 1,323 | 1,728 |
| **20 threads, Vert.x's default** | 35,378, 51,203, 55,353, 55,422 | 1,063 | 1,284 |

Single runs do not separate the pool sizes, so the default stays. A small pool would also limit how fast a healthy node accepts many clients.

Not tried: refusing P-384, which some clients require; and a native TLS library, which adds a binary for each platform and would still block the loop.

## Calls to providers

Netty holds back a connection's writes while a handshake task of it is on another thread, and TLS 1.3 has handshake messages after the connection is established.
If one of those became such a task, a request could be written some time after its lease was checked. That was not examined, so the gateway is unchanged.
It opens at most 64 connections at once for each origin and event loop, which bounds the stall.

## With enough CPU

`deploy-storm --tls` on 12 cores, whose load generator opens at most 16 connections at once from each event loop to each node, shows no change.
Alternately, its p99 was 4,800, 3,927, 4,133 ms before, and 4,323, 3,869, 4,458 ms after.

## BoringSSL, and a collapse of the provider pool

With TLS to the providers too, activating 50,000 hosts took 113 s on [6 slow vCPUs](network-path.md), and handshakes were 31% of a node's CPU in that phase.
The profile had `failCall` directly below a completed handshake. A call that has waited half of its timeout is not written, and it reset the new connection that it was given.
So under a backlog each overdue call cost a handshake, which made the next call overdue.

- An unused connection now goes to the next waiting call, or back to the idle ones.
- A pool runs 8 handshakes at once instead of 64. With an instant provider, the connections opened for a burst of *n* calls grow with the square root of *n* times that limit.
  The limit was chosen by this estimate, and not measured apart from the first change.
- Netty uses BoringSSL, whose code needs no JIT compilation.

`deploy-storm --tls`, one run each, with zero violations. Only the first row ran under a profiler, so it overstates the first gain.

| | Activation, s | Resume p99, ms | CPU seconds of three nodes in the storm |
|---|---|---|---|
| `b9087bc` | 113 | 15,002 | 63.0 |
| The client on Netty with both pool changes, and the JDK's TLS | | 13,603 | 53.1 |
| + BoringSSL for providers and peers | 28 | 11,768 | 45.0 |
| + the API on Netty and BoringSSL, on epoll, profiled, while the host was at its slowest | 52 | 31,971 | 90.9 |

The last run refused 270 appends, and the node's largest costs were followers applying entries and reconciling lanes. Handshakes were 1.6%. Minutes later, `b9087bc` failed
a rate that it had sustained twice, so the host is the likely cause, but the run was not repeated. In a later `deploy-production` on NIO (p99 12,928 ms, no refusal), handshakes were 1.4% of a node.

BoringSSL computes the key exchange on the thread that reads the socket, so an executor for delegated tasks would not keep it off the event loops.
A connection is therefore registered on a handshake thread, and moves to its event loop with the first bytes of its first request (`Handover`).
The earlier test found the thread through the JDK's security events, which BoringSSL does not emit. It now blocks every event loop and requires a handshake to complete.
