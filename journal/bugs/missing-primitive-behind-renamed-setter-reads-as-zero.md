# A missing primitive behind a renamed setter was read as 0

- **Script:** `workers__missing_primitive_behind_renamed_setter_reads_as_zero`
- **Found by:** the second tester of the binding's fixes (a model). No release had it.
- **How it showed:** A charge of 0 was sent.
- **Cause:** [An earlier repair](state-class-with-setter-only-primitive-parks-every-stream.md) exempted every setter without a field of its name.
- **Fix:** Data exempts only a method such as `settle`, which is a setter by accident.
- **Test:** `SilentChangeTest.refusesAMissingPrimitiveWhoseSetterHasAnotherNameThanItsField`.
- **Cost:** none known.
