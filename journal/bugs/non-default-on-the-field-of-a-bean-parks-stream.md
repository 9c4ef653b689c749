# NON_DEFAULT on the field of a bean parked its stream

- **Script:** `json__non_default_on_the_field_of_a_bean_parks_stream`
- **Found by:** the tester of clients and connectors (a model). For state it is a regression against 0.2.0. For data, 0.2.0 has it too.
- **How it showed:** A 0 in a private field with `@JsonInclude(NON_DEFAULT)` and a getter was omitted, and then refused as missing.
- **Cause:** `RequiredPrimitives.isRequired` looked only at the getter. For reading, Jackson merges the annotations into the setter or field.
- **Fix:** A merged annotation that omits a zero counts too. The getter's own annotation still wins, as it does for writing.
  A merged `ALWAYS` is not applied, so that no input that was accepted is now refused.
- **Test:** `BeanPropertyTest.readsAZeroThatTheAnnotationOfAPrivateFieldOmits`, seen to fail without the fix.
- **Cost:** Not measured. No format changes.

## Open siblings

These zeros are still refused as missing. No fix was tried.

- Data with a builder, whose annotation is on the getter: `BeanPropertyTest.readsAZeroThatTheGetterOfABuiltClassOmits`, expected to fail.
- State under `@JsonIgnoreProperties(allowSetters = true)` of the enclosing property: `BeanPropertyTest.storesAZeroThatItsOwnerIgnoresOnlyForWriting`, expected to fail.
- By the tester's report, state with `NON_EMPTY` and a serializer that calls 0 empty. It has no test.
