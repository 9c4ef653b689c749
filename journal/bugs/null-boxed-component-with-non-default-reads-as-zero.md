# A null boxed component with NON_DEFAULT was read as 0

- **Script:** `json__null_boxed_component_with_non_default_reads_as_zero`
- **Found by:** the tester of [that fix](emitted-record-that-cannot-be-read-back-parks-stream.md) (a model). No release had it.
- **How it showed:** A charge of 0 instead of 500, and a parked stream for such a record in state.
- **Cause:** Jackson describes `Long`, `Integer` and `Boolean` as their primitives, so their deserializers got the rule for primitives.
- **Fix:** The property's own type decides. A class with a constructor without parameters is excluded too, since it [omits that constructor's values](non-default-record-with-second-constructor-parks-stream.md).
- **Test:** `ReadBackTest.readsAnOmittedBoxedComponentAsNull` and `doesNotReadAnOmittedDefaultOfAConstructorAsZero`, seen to fail without the fix.
- **Cost:** None.
