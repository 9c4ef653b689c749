# A class with a builder could not be read

- **Script:** `processors__data_class_with_builder_throws_null_pointer`
- **Found by:** the processor tester (a model)
- **How it showed:** `dataAs` threw NullPointerException for valid data. So did a primitive setter or constructor parameter without a getter.
- **Cause:** `RequiredPrimitives` asked for the inclusion of a property without an accessor.
- **Fix:** It asks only if there is one. That alone would have read a missing primitive as 0, so builders and setters are tracked too, and the built object's field of that name shows whether the class has a default.
- **Test:** `SilentChangeTest.readsThroughBuildersAndSettersAndRefusesTheirMissingPrimitives`.
- **Cost:** None known.
