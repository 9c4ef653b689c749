# A field that Jackson cannot set was read as 0

- **Script:** `processors__data_field_without_mutator_reads_as_zero`
- **Found by:** the processor tester (a model)
- **How it showed:** `{"cents":4200}` was read into a package-private field as 0, and a charge of 0 was sent.
- **Cause:** The key counted as an unknown property, and only properties were checked for missing primitives.
- **Fix:** `UnsettableFields` refuses input whose key names such a field and states another value than the field ends up with. Comparing values keeps classes working that compute a field in their constructor and write it too. My first version also refused every missing primitive without a mutator. `ValueFidelityTest` showed that such a class could then not read its own JSON. That rule now applies only to input with a key that the class does not write.
- **Test:** `SilentChangeTest.refusesAValueForAFieldThatJacksonCannotSet` and `acceptsAFieldThatHasTheStatedValueWithoutASetter`.
- **Cost:** The input of such a class is buffered. Other classes pay nothing. Not measured.
