# Java changed values that JSON does not carry

- **Script.** `sdks__java_values_that_json_does_not_carry_change_silently`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A private `double` took the reader's initial value, and a null `Optional` in event data became empty.
- **Cause.** Only integers, strings and times were checked. Getters that return new arrays always seemed to depend on the field. A null that was read as an empty wrapper was accepted.
- **Fix.** Every unwritten scalar other than zero is checked, by the JSON of the properties. A null `Optional` in data is refused. Reading its absence as null instead would have made existing readers throw. A null `JsonNode` is still accepted.
- **Test.** `UnwrittenTimeTest.refusesAnyScalarThatEachReaderWouldInitialize` and `refusesANullOptionalInData`
- **Cost.** A class with such a private field needs `@JsonProperty` or `@JsonIgnore` on it, unless it is [a literal](private-constant-parks-a-java-stream.md).
