# The network path: Netty without Vert.x's HTTP

**Decision:** the API server (`node.http.transport`) and the provider client use Netty's decoders directly, and write each message as one buffer.
They stay on the NIO transport. Vert.x still provides the event loops, timers, DNS resolver and PEM reader. [TLS](tls-handshakes.md#boringssl-and-a-collapse-of-the-provider-pool) has its own entry.

All figures are from one 8-vCPU virtual machine, with the cluster on 6 vCPUs and the load generator and mocks on 2. Its host was shared: one build sustained
10,000 events/s twice and later failed to. So shares within one profile are more reliable than rates. "Before" is `b9087bc`.

## The budget and the roofline
One node's CPU profile over 10 s at 10,000 events/s without TLS, before the change. Nodes used 402 µs for each event. System calls, hand-offs and copies were counted by reading the code.

| Stage | µs for each event | In the kernel | System calls | Thread hand-offs | Copies of the payload, now |
|---|---|---|---|---|---|
| Reading both sockets | 7 | 6 | 2 | | 1 |
| Decoding, routing and authorizing the request | 14 | 1 | | 1, to the partition | 1 |
| Parsing the event | 6 | 0 | | | 1 |
| The reply to the client | 24 | 14 | 1 | 1, back | |
| Building and sending the provider's request | 33 | 15 | 1, and up to 2 for the kill timer | | 7 |
| Reading the provider's reply | 10 | 1 | | | |
| Polling, and waking other loops | 33 | 27 | shared by a batch | | |
| The rest of the event loops: pipelines, task queues, and some consensus work | 29 | 4 | | | |
| **Sum** | **156** | **68** | | | |

The kernel's 35 µs for two reads and two writes is the floor with one request for each event. A write on loopback also runs the receiver's TCP code and wakes it.
Polling and waking shrink as batches grow: they were 8% of a node here and 3 to 5% at saturation. So even free Java code on this path would save only 22% of a node's CPU.

## What it gained
Samples of user-space time on this path, for each sample in the partitions' own code, which did not change. One saturated profile each; the second ran on epoll.

| | User-space samples on the path | Partition samples | Ratio |
|---|---|---|---|
| Before | 1,598 | 2,111 | 0.76 |
| Client and server on Netty | 761 | 1,731 | 0.44 |

That predicts about 9% less CPU on a saturated node. At fixed rates below saturation, the measured gain is smaller, and close to the noise:

| Change | Rate | CPU seconds of three nodes | Before, alternately |
|---|---|---|---|
| The client alone | 10,000/s for 25 s | 97.3 | 100.2 |
| Client and server, with the workers of `b925343` | 6,000/s for 20 s | 77.2, 77.0 | 78.7, 79.9 |
| The same, under an allocation profiler | 6,000/s for 24 s | 85.3 | 95.2 |
| Client and server on epoll, profiled. Neither build sustained the rate | 10,000/s for 25 s | 82.9 | 82.1 |

The nodes used about 4 cores at both rates. The likely reason is that saved time turns into smaller batches, so a fixed rate on few cores says little about the cost of an event.
The highest sustained rate was not measured.

In 10 s of that allocation profile, a provider call fell from 9.0 to 6.8 KB, and the event loops' other network work from 8.3 to 5.7 KB for each event.
One pair of 15 s `latency` runs showed no gain: 2.00 cores in both, a p50 of 3.21 ms against 3.00 before, and a p99 of 10.5 ms against 6.9. The later build also had the new workers.

Two small changes came with the server and were not measured apart. Each was 0.4 to 0.5% of the first profile: looking up SHA-256 for each token, and a JSON generator for `{"offsets":[1]}`.

## What changed in behavior
- A provider's connection returns to its pool only when the read has ended, and any byte that answers no request resets it.
- A request reaches the socket in the method that checks its lease. Vert.x deferred a flush while it was reading from the same connection.
- A pipelined request stays undecoded until the socket has taken the response before it. Netty's decoder asks for another read whenever it produced no message, even with
  automatic reads off, so `RequestDecoder` overrides that.

## Not kept

| Option | Why |
|---|---|
| Epoll for the event loops (`setPreferNativeTransport(true)` in `Node`) | It had given [2%](throughput.md#what-stands-between-the-results-and-the-goals). In one of two runs of 50 requests, a client that closed its output right after its request got no response. The cause was not found, and NIO passed 2,000. It also calls `send`, which `SenderPauseIT` does not intercept, so that test could not stop a sender and failed |
| io_uring. Not built | A write is submitted at the end of the loop's iteration, some time after its lease check |
| A hand-written HTTP parser. Not built | Netty's two decoders are 1.5% of a node |
| Parsing only an event's envelope. Not built | The whole parser is 1.2 to 1.5% with 256-byte events, and the payload has to be validated anyway |

The wrong guess was that parsing and copying were large. No single part was: Vert.x's queues, futures and idle handler each took about 1%.
