# A private constant parked a Java stream after the upgrade

- **Script.** `values__java_state_with_a_private_constant_parks_after_upgrade`
- **Found by** a tester of the fixes to the SDKs (a model). Release 0.4.0 does not have it.
- **How it showed.** Every `set` of a class with `private final RoundingMode rounding = RoundingMode.HALF_UP` failed on a new worker.
- **Cause.** [The check of unwritten scalars](java-values-that-json-does-not-carry-change-silently.md) used reflection, which cannot tell a constant from a value of the environment.
- **Fix.** The class file can. `ConstantFields` accepts a final field if every constructor assigns it the same literal, enum constant, or `BigDecimal` of a literal. The SDK supports Java 21, which has no API for class files, so it parses the constant pool and searches the bytes for the assignments. A false match can only refuse a field.
- **Test.** `UnwrittenTimeTest.acceptsAFinalFieldOnlyIfEachConstructorAssignsTheSameLiteral`
- **Cost.** One read of the class file, for a class that would otherwise be refused. A field that is not final, is boxed, is copied from another static field or is derived from the properties still needs `@JsonIgnore`.
