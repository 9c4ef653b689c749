# A primitive that stored state lacks was read as 0

- **Script:** none. It is the first part of known bug 33.
- **Found by:** the reader of the manual (a model)
- **How it showed:** After a field such as `charged` is added or renamed without a new `stateVersion`, old state gives false, and the processor charges again.
- **Cause:** The check for missing primitives was on for data only. That was deliberate, to let a class gain a field, and a test required it. But 0 is a guess.
- **Fix:** State has the rule of data and of records. A boxed type, a default other than 0, or `@JsonInclude(NON_DEFAULT)` says that the field is optional.
- **Test:** `MissingPrimitiveTest.refusesStateThatWasStoredBeforeItsClassHadThePrimitive`, which replaces the test of the opposite.
- **Cost:** A processor that has added such a field parks its older streams until the field is annotated. Nothing is lost. The changelog has the step.
