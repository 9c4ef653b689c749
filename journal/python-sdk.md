# The Python SDK

## The problem
A Python worker has to send heartbeats while a handler blocks, keep a `Decimal` exact, and notice the stored fields that a model ignores. The [TypeScript SDK](typescript-sdk.md) had settled the scheduler,
the unknown fields, the client and the test kit, so this one follows it, and this page has only what differs.

## Threads
| Design | Why it lost or won |
|---|---|
| One event loop | A `time.sleep` or a loop silences the worker. Not built |
| Plain functions in a thread pool | Each event would pass the interpreter lock twice more, and a thread that hangs cannot be stopped. `asyncio.to_thread` gives a handler the same. Not built, and a plain `def` is refused with that remedy |
| Handlers in child processes | It survives native code that holds the lock, but the user would pass a module's path, and each process needs its own pools. Not built |
| **Handlers on the application's event loop, sockets and queues on another thread** | One lock for each delivery decides whether it starts or is declined. Built |

Unlike Node.js, Python tells another thread which task is running. So a blocked event loop fails the right event also after an `await`, with its stack. Then the process exits. Raising an exception in the
blocked thread was rejected, because it can land inside a library's or asyncio's own cleanup. A delivery is one task, which a timeout cancels and abandons, so an event costs one timer and no task.

## Numbers
pydantic parses a JSON number as a double before it builds a `Decimal`, accepts `9007199254740993` for a `float`, and writes a `Decimal` as a string, where Java writes a number. Parsing everything with `json`
would give up pydantic's parser. So `bytes.translate` and three searches look for a number that could be rounded, and only then `json` parses the text and records what each number would be rounded to.
A type without a `Decimal` or an `Any` is written by pydantic alone.

A test of 20,000 random numbers found two wrong guesses:
- A number that Python's `repr` reproduces was taken to be safe. But pydantic turned `114769345348225.12` into `Decimal('114769345348225.13')`, which is the same double. Now every number of more than 15 digits avoids its parser.
- Only `float` fields were taken to round. An `int` field read `6061705553941051476.5755` as `6061705553941051392`.

## Messages
Generated modules refuse a protobuf runtime that is older than their `protoc`, and applications pin that library. So the wheel has the descriptors, in a pool of its own, and generated stubs for the type checker.

## The client
`aiohttp` keeps the stream names `.` and `..`, and no other library was tried. Closing its session does not wake the reader of a body, so the test that closes a client during a tail hung. The client now closes each response.

## Measurements
`benchmarks/host.py` times the handlers' thread for one delivery of the `workspace` example, which decodes and encodes its state twice: once more in `get` to find unknown fields, and in `set` to check that the value comes back.
These are µs of CPU time, each the median of three, on a shared machine with a load of about 280 on 32 cores. The two rows ran once each, so only the large differences mean anything.

| State | 240 B | 2.5 KB | 63 KB | 896 KB |
|---|---|---|---|---|
| `0e000` in any string selects the exact parser | 166 | 300 | 4,899 | 83,341 |
| Only an exponent before a delimiter does | 174 | 304 | 3,584 | 64,093 |

The example worker takes 0.4 s of CPU time to start.

`surety bench deploy-production --sdk python` ran once for each row, with priority on that machine at a load of 120 to 240. Neither had a violation or a refused append. The load differed between the runs, so they do not
show which count is better, and the default stays 8.

| Workers | `resume_p50_ms` | `resume_p99_ms` | CPU seconds of all workers | Of all nodes |
|---|---|---|---|---|
| 8 | 3,793 | 6,473 | 34 | 34 |
| 12 | 4,856 | 8,395 | 45 | 45 |

## Fault runs
| `surety chaos --sdk python` | Events | Obligations | Violations |
|---|---|---|---|
| `--seed 7 --duration 1m` | 19,250 | 10,047 | 0 |
| `--seed 3 --duration 30s --archive none --providers rest` | 28,888 | 15,648 | 0 |
