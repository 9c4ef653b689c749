# An omitted null in a wrapped class was read as the initial value

- **Script:** `json__omitted_null_in_a_wrapped_class_reads_as_initial_value`
- **Found by:** the tester of clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** Data with a `WRAPPER_OBJECT` or `WRAPPER_ARRAY` type id was accepted, although an omitted null came back as 100.
- **Cause:** The checks for omitted values looked at the top level of the JSON, which was the wrapper.
- **Fix:** All three checks use `Json.encodeProperties`, which removes the wrapper. Such a class now has the rules of a class without one.
- **Test:** `BeanPropertyTest.refusesAnOmittedNullWithAnInitialValueInAWrappedClass`, seen to fail without the fix.
- **Cost:** Such data now fails its event. Speed was not measured.
