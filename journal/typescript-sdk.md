# The TypeScript SDK

## The problem
Surety had only a Java SDK. A worker has to send heartbeats and decline deliveries while a handler computes, but Node.js has one event loop. Its `JSON.parse` rounds
`9007199254740993`, it has no classes that say which stored fields are unknown, and a test kit must not become a second implementation of the node.

## Threads
| Design | Why it lost or won |
|---|---|
| One thread | A handler that computes for 800 ms loses all deliveries of its worker. Not built |
| Handlers in worker threads, as in Temporal | It can terminate a loop without ending the process. But the user then passes a module's path, and pools, loaders and instrumentation have to be set up in each thread. Not built |
| Handlers and queues on the main thread, sockets on another | Heartbeats continue, so the nodes keep sending to a blocked worker that cannot decline. Not built |
| **Handlers on the main thread, sockets and queues on another** | The I/O thread offers a delivery in shared memory, and one compare-and-swap decides whether the main thread starts it or the I/O thread declines it. Built |

The cost is that a loop ends the process. The main thread publishes the delivery whose first event is on its stack, so that event is failed first. After an `await` nothing is published:
promise hooks would slow every handler, and blaming the only running delivery is a guess. The nodes' isolation finds those events.

The I/O thread's code is a string inside the package, so that a user's bundler cannot lose its file. The example workers are bundled, which tests that.

## Numbers
Node.js 20 gives a reviver no source text. A parser in JavaScript would slow every event, so `JSON.parse` runs first, and a regular expression looks for a number with 16 digits or an exponent.
Only then is the text tokenized. The expression takes 6% of a delivery's profile. An inexact number becomes a `bigint` or a `JsonNumber`, which `z.number()` refuses. A `number` from 2^53 on is
not written, because `2 ** 53 + 1` has been rounded before the SDK sees it.

## Schemas and unknown fields
Standard Schema would accept any library, but it only parses. Zod also encodes, which a `bigint` or a `Date` in state needs. A stored field is unknown if it is missing after a parse and a write, so no schema is
inspected. Java refuses when an event removes an object with unknown fields and adds one of its class. Without classes, the rule is "one that shares a field name". It can refuse an event that Java accepts, and
its error names the remedy.

## The test kit
A port of the reconciler would disagree with the node sooner or later, and Python would need another. Real nodes have no virtual clock. So `surety test-kit` serves the Java kit over standard input and
output, and the SDK only runs the deliveries, with the worker's own code. It needs Java, and the first test of a process took 1.7 s and later ones mostly 10 to 300 ms. Five scenarios run step by step in the
kit and on three nodes, and must give equal streams, states and effects.

## The client
It has no copy of the stream hash or the leaders, and no hedged requests, since any node forwards. A silent node therefore costs a request its timeout of 10 s, where the Java client moves on after 400 ms.

## Measurements
These were taken on a shared machine with a load of 50 to 100 on 32 cores, so only CPU times are given. `deploy-production` has no figure from a quiet machine yet, and its default of four workers is an estimate from the first table.

`node --import tsx benchmarks/host.ts` times the main thread's part of a delivery. These are µs, the median of three alternating runs of its bundle:

| State | 279 B | 2.6 KB, cold | 2.6 KB | 65 KB | 935 KB |
|---|---|---|---|---|---|
| `set` encodes with Zod | 37 | 167 | 107 | 1,924 | 29,735 |
| `set` parses, and encodes only a value that is not plain JSON | 25 | 135 | 84 | 1,553 | 22,748 |

`import * as z` in place of `import { z }` halved the example's bundle, from 1.2 MB to 0.6 MB, but its start took the same 0.18 s, of which Node.js needs 0.12 s.

`node --import tsx benchmarks/cluster.ts` runs the client and a worker against three nodes with TLS. These are µs for each event, in one run with the profiler:

| Event | 92 B | 9 KB | 939 KB |
|---|---|---|---|
| `append`, concurrently | 24 | 183 | 11,702 |
| `listEvents` | 15 | 221 | 20,392 |
| `tail` | 11 | 118 | 17,540 |
| The worker, with both threads | 16 | 169 | 14,967 |

The cost is linear in the size, and the largest item of the profile is `JSON.parse`. protobufjs was chosen because it generates code for each message. No other library was measured.

## Fault runs
| `surety chaos --sdk typescript` | Events | Obligations | Violations |
|---|---|---|---|
| `--seed 7 --duration 2m` | 39,605 | 21,214 | 0 |
| `--seed 1 --duration 15s --archive none`, with five faults of workers | 20,822 | 10,326 | 0 |
| `--seed 3 --duration 30s --archive none --providers rest` | 29,112 | 15,590 | 0 |

## Wrong guesses
- A host's key was `PROCESSOR/STREAM`, on the assumption that a node restricts a processor's id. A test that expected the refusal of an id with a space waited forever. The key now starts with the id's length.
- The first `deploy-production` took 23 s on the shared machine. The report showed that the host had withheld 178 s of the cluster's 270 s of core time, so that figure says nothing. It had no violation, and 530 refused appends.
