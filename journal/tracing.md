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
