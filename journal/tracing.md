# Tracing

## The problem
Release 0.3.0 had no spans. A `traceparent` reached the first of four steps of a trial, and no timer. An empty `tracestate` refused a valid event.

## Options
| Design | Why it lost or won |
|---|---|
| Workers create spans, and return their contexts | Every SDK would need OpenTelemetry, and a worker's start would load it. Not built |
| Leaders hold open spans | An obligation outlives its leader. Not built |
| Derive every id from the offset | Retries of a delivery would share an id, and an emitted event does not name its direct source. Not built |
| **Leaders export a span once it has ended** | The ids of appends, obligations and timers are derived, so any leader can name them. A delivery's id comes from a seed in its commit. Built |

Without a seed, the state machine passes the producer's context on unchanged, so no request names a span that nobody exports.
The delivered event's `traceparent` is the delivery's span, so the worker protocol has no field for tracing.

The core hands plain records to a `SpanSink`, which is null while tracing is off. `WaitAndTraceIT` checks that no class of OpenTelemetry is loaded then.
A worker has its jars on the class path only with the option, after the others, so that its start-up cache stays valid.

## Optional metadata
A malformed trace context is now dropped, in the body and in `ce-` headers. Three more valid events were refused: one that a proxy's `traceparent` took over the limit of attributes,
a leap second, and a time with more than nine decimals.

## Measured
`journal/experiments/waits/run.sh DISTRIBUTION load MODE`: 32,000 events with one effect each, on three nodes, alternately. The machine was shared and heavily loaded, and the runs are short.
On the build without waits, the script ends after this figure.

| Build | The nodes' CPU, in µs an event |
|---|---|
| Before waits and tracing | 565, 452, 494 |
| Tracing off | 723, 441, 520 |
| On, every event sampled | 639, 694 |
| On, with a stopped collector | 546 |

The second and third pairs differ by -2% and +5%, and the first by +28%, so these runs are too noisy to exclude a small cost while tracing is off.
Beside the stopped collector a settled append took 5.9 ms at the median, against 4.9 to 10.9 ms without tracing. The nodes dropped spans, and logged that.

[A measurement in one thread](final-trials.md#tracing-while-it-is-off) later found no cost while tracing is off.
