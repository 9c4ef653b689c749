# A rollback dropped an unknown field that was null

- **Script.** `sdks__rollback_drops_unknown_field_that_is_null`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A used coupon applied again in Python, and the stream parked in TypeScript.
- **Cause.** Nulls were filtered out before the merge.
- **Fix.** A null is kept like any value, and is exempt only from failing the event.
- **Test.** In `sdks/value-cases.json`: "a stable object keeps a null", "an unchanged object keeps a null"
- **Cost.** None.
