# A class that Jackson cannot construct lost its subtypes

- **Found by:** a tester of the binding's fixes (a model), as a lead.
- **How it showed:** Data with a subclass in a field of its supertype was accepted without a type id, although the manual of 0.2.0 lists it as refused.
- **Cause:** Only the copy that is read back showed a lost subtype, and such a class has no copy.
- **Fix:** `DeclaredTypes` compares each written value, also in containers, with its declared type. It leaves alone JDK types, enums, generic classes, and whatever has an annotation that can choose a subtype or a format.
- **Test:** `WriteOnlySubtypeTest.refusesASubtypeWithoutATypeId`, seen to fail without the fix.
- **Cost:** Such data needs `@JsonTypeInfo` or `Object`, even if only other programs read it. Speed not measured.
