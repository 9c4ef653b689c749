# A boxed 0 was still read as null if NON_DEFAULT was inherited

- **Script:** `json__boxed_zero_with_inherited_non_default_reads_as_null`
- **Found by:** a tester of the binding's fixes (a model). It was a gap in [the first fix](boxed-zero-with-non-default-reads-as-null.md).
- **How it showed:** With the annotation on a record's interface, 500 was charged despite a limit of 0.
- **Cause:** The check read the annotations of the field and its class. Jackson also takes those of accessors and supertypes, and a field with `@JsonFormat` was not checked.
- **Fix:** The check asks Jackson for the property's inclusion, and comes before the exception for custom formats.
- **Wrong at first:** Jackson throws for the inclusion of a property without an accessor, which `AccessorNameTest` showed.
- **Test:** `ReadBackTest.refusesABoxedZeroThatASupertypeOrAnAccessorOmits`, which failed without the fix.
- **Cost:** Such a value now fails its event. The class is introspected only for a zero that came back as null.
