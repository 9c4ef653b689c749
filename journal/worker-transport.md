# The worker's transport

## Problem
The design named gRPC. But `deploy-storm` counts from SIGKILL and has a goal of 1.5 s, and nothing resumes until a new JVM has
received its first message. Whatever the transport loads at start is added to every stream's resume time.

## Measurement
`experiments/worker-transport/run.sh` spawns a JVM that sends one protobuf message and prints the echo. The time runs from the spawn to
that line. Nine alternating runs, Temurin 25, Serial GC, 4 cores of an AMD EPYC that ran other builds on its other cores.

| Client | Median | Range | With an AOT cache | Range | Cache size |
|---|---|---|---|---|---|
| grpc-java 1.85 on shaded Netty | 905 ms | 837-993 | 385 ms | 372-411 | 30 MB |
| Blocking socket, HTTP Upgrade, length prefix | 180 ms | 160-191 | 100 ms | 94-114 | 14 MB |

The socket transport was written first, on the expectation of this result, and measured afterwards. Throughput was not compared.

## Decision
Length-prefixed protobuf after an HTTP/1.1 Upgrade on the API port. It saves 285 ms with a cache, which is a fifth of the goal, and
725 ms without one. It also reuses the API's port, TLS and token check, and keeps gRPC, Guava and a second Netty out of both processes.

gRPC would have given generated stubs in other languages, keep-alives and flow control. The last two are needed at the application level
anyway: credit is counted in deliveries for each partition, and a heartbeat has to prove that the JVM runs. What an SDK in another
language has to write by hand is one HTTP request and a 4-byte length (`docs/reference/worker-protocol.md`). The cost that remains: a proxy between
workers and nodes has to pass an Upgrade through.

## Details that were not obvious
- A node counts silence in timer ticks, and a worker counts event time in ticks too. With clocks, a node that wakes from a pause would
  drop every worker, and a worker that wakes would time out every running event.
- Vert.x's `NetSocket.close` waits for pending writes, which a stopped worker never reads. The node closes the Netty channel instead.
- `SSLSocket.close` waits for a blocked writer. The worker closes the TCP socket under it.
- A configured URL and a listed URL can be two names of one node. The 101 response names the node, and the worker keeps one session for
  each node id. Otherwise that node would count the worker twice.
