# An emitted record that its class could not read parked the stream

- **Script:** `json__emitted_record_that_cannot_be_read_back_parks_stream`
- **Found by:** a tester of the clients (a model). 0.2.0 has it too.
- **How it showed:** `dataAs` threw for a stored record with `NON_DEFAULT` and a false component, and for one with a sealed interface that had no type ids.
- **Cause:** Every failure of the read-back counted as a write-only class. Jackson refuses a missing primitive parameter whatever its inclusion, so the manual's advice of `NON_DEFAULT` did not work for records.
- **Fix:** Such a parameter is read as 0, also in state. A property of the user's own abstract type is refused without a type id, unless an annotation chooses its format.
- **Regression, repaired:** Its tester (a model) found that a renamed property with its own serializer was refused. The second test below covers that, and was seen to fail.
- **Unchanged:** Other classes that Jackson cannot read, such as a map with record keys, stay write-only. Their JSON loses nothing, and other programs may read it.
- **Test:** `ReadBackTest.readsAnOmittedComponentWithNonDefaultAsZero` and `refusesASubtypeWithoutATypeId`, seen to fail without the fix.
- **Cost:** Data with such an abstract type needs an annotation, even if only other programs read it.
