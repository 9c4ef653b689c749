# `AS_EMPTY` failed for a record with `NON_DEFAULT`

- **Script:** `json__nulls_as_empty_fails_for_a_non_default_record`
- **Found by:** the tester of clients and connectors (a model). It was a regression of [the defaults of omitted parameters](non-default-record-with-second-constructor-parks-stream.md). No release had it.
- **How it showed:** A null or missing property with `@JsonSetter(nulls = AS_EMPTY)` made `dataAs` throw, and the stream parked.
- **Cause:** Jackson's `ValueInstantiator.Delegating` does not forward `createUsingDefaultOrWithoutArguments`.
- **Fix:** `OmittedParameters` forwards it, and the two other methods that the class omits. I found no input that needs those two.
- **Test:** `OmittedValueTest.readsNullAsTheEmptyValueOfARecordWithDefaults`, seen to fail without the fix.
- **Cost:** None known.
