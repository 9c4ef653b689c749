# The main job and the design target

## Problem
Balsa has 60,000 projects, each with one ordered stream, some of tens of millions of events, and a peak of 417 events/s.
Processors react by charging cards, posting messages, opening reviews and provisioning sandboxes. They are evicted all the
time, 50,000 at once on a deploy. Providers allow 200 requests/s, and 1% of calls time out without saying whether they worked.

## The job, in one sentence
Take an acknowledged event to exactly one true, recorded outcome for each effect that it asks for, in order and within the
provider's limit, whatever dies on the way. Everything else (console, connectors, CLI) serves that path.

## Options for the product's shape
| Option | Why it lost or won |
|---|---|
| Durable execution, as in Restate, Temporal and DBOS: user code calls the provider inside a journaled step | A step that times out is retried, so it is at-least-once unless the provider has keys. Calls in flight live in the process that a deploy kills. Figures measured for the design: after a kill, Restate sent 1,039 requests/s and DBOS 3,910 to a 200/s provider by default, and resuming 50,000 streams took 13.0 s and 33.7 s at p99 |
| An outbox table and a relay over an existing log or database | The relay still needs every rule of the effect protocol, and lanes, doubts and deadlines become polling queries |
| Obligations in the stream, and a level-triggered reconciler beside the data | Chosen. User code never holds a call, so killing it is free. The reconciler decides from replicated state alone |

## Design target
Balsa today on 3 machines of 4 cores. 100 times that (6M streams, 42,000 events/s) on 12 machines of 8 cores with one down.
1M open obligations. "Never lost" covers one destroyed disk, and a power loss on every machine at once.

What the target forces:
- 6M streams: an idle stream may cost no memory and no timer.
- 50M events in a stream: no recovery path may read history.
- 42,000 events/s at 1-2 ms of cluster CPU for each Raft entry: entries must be shared by many commands.
- 50,000 streams in 4 s with JVM start included: about 15,000 events/s on cold workers, so activation must cost no commit and
  no extra round trip.

The number that matters most is `deploy-storm`, because a deploy is the failure that happens several times a day.
