# A map that a custom filter omits parks the stream

**[Closed in 0.4.0](../json-omits-only-nulls.md).** The map is written. `OmittedValueTest.keepsAMapThatACustomFilterWouldOmit`. The rest describes 0.3.0.

- **Script:** `json__map_that_a_custom_filter_omits_parks_stream`, which is expected to fail.
- **Found by:** the tester of the last fixes (a model). It is a regression of [the fix for lost maps](lost-map-in-a-wrapped-class-is-not-refused.md), and 0.2.0 passes.
- **How it shows:** `emitEvent` throws if a `@JsonInclude(CUSTOM)` value filter omits a map with entries.
- **Cause:** `mayOmitMap` excuses only a `content` inclusion or `@JsonAnyGetter`.
- **Not fixed, and not tried:** The finder suggests excusing `CUSTOM` too. The fix that caused it stays, because the bug that it closed lost data silently.
