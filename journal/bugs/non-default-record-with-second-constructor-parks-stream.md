# A NON_DEFAULT record with a constructor without parameters could not be read back

- **Script:** `json__non_default_record_with_second_constructor_parks_stream`
- **Found by:** a tester of the binding's fixes (a model). 0.2.0 has it too.
- **How it showed:** `emitEvent` accepted the record, `dataAs` threw, and the stream parked. A sibling was silent: a reference that equalled that constructor's value, such as `"usd"`, came back as null.
- **Cause:** Jackson omits that constructor's values when it writes, but reads through the canonical constructor. The failed read-back counted as a write-only class.
- **Fix:** `OmittedParameters` takes each such missing parameter from a new instance of that constructor, also for a class with `@JsonCreator`. Jackson writes a null explicitly if the default is not null, so the JSON is unambiguous.
- **Rejected:** Supplying only primitives, and refusing such a reference. A stored event that omits both would have changed from an error to a silent null.
- **Regression, repaired:** Its tester (a model) noticed that a missing id got the constructor's `UUID.randomUUID()`. A value now counts only while it equals that of the first instance, and `usesNoDefaultThatDiffersBetweenInstances` failed without that. A slowly changing value such as `LocalDate.now()` can still pass, as a field's initializer does.
- **Test:** `OmittedValueTest.readsAnOmittedPrimitiveAsTheValueOfTheConstructorWithoutParameters`, seen to fail without the fix, and `readsAnOmittedReferenceAs...`.
  `ReadBackTest.doesNotReadAnOmittedDefaultOfAConstructorAsZero` expected an error, and now expects the constructor's value.
- **Cost:** A producer's input that lacks such a reference now gets the default instead of null, as a class's field does.
