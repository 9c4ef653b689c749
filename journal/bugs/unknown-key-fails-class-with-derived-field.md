# An unknown key failed an event if a computed field was 0

- **Script:** `json__unknown_key_fails_class_with_derived_field`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** A producer's new key parked the stream, but only for amounts without a discount. No release had it.
- **Cause:** [`UnsettableFields`](data-field-without-mutator-reads-as-zero.md) took the unknown key for the missing value of the field.
- **Fix:** A field counts as missing only in a class without a setter or constructor parameter that could compute it. A key that names the field is still compared.
- **Failed attempt:** dropping the rule for every class with a property made `SilentChangeTest.refusesAValueForAFieldThatJacksonCannotSet` fail.
- **Test:** `MissingPrimitiveTest.ignoresAnUnknownKeyBesideAComputedFieldThatIsZero`, seen to fail without the fix.
- **Cost:** none known.
