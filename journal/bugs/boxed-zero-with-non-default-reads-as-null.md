# A boxed 0 with NON_DEFAULT was read as null

- **Script:** `json__boxed_zero_with_non_default_reads_as_null`
- **Found by:** a tester of the binding's fixes (a model). 0.2.0 has it too.
- **How it showed:** A limit of 0 came back as no limit, and 500 was charged.
- **Cause:** The read-back check of data excused it as an omitted empty property.
- **Fix:** Writing it throws, as it does for state.
- **Test:** `ReadBackTest.refusesABoxedZeroThatComesBackAsNull`, seen to fail without the fix.
- **Cost:** Such a field needs a primitive type or `NON_NULL`, even if only other programs read it.
