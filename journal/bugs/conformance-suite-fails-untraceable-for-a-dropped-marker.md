# The conformance suite failed `untraceable` for a dropped marker

- **Script:** `connectors__conformance_suite_fails_untraceable_for_a_dropped_marker`. **Found by** the clients' tester (a model).
- **How it showed:** `dropped_marker` failed the default `slack` connector for a post whose text and metadata were replaced.
- **Cause:** [The previous fix](conformance-suite-fails-an-untraceable-lookup.md) allowed `UNTRACEABLE` only in the check `lookup`.
- **Fix:** Without keys, `dropped_marker` allows it too, since it causes no resend. `ABSENT` still fails.
- **Test:** `ConformanceTest.acceptsAnUntraceableLookupOfAnEffectWithoutItsMarker`.
- **Cost:** None at run time.
