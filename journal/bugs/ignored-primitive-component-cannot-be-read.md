# A record with an ignored primitive component was stored but unreadable

- **Found by:** a tester of the binding's fixes (a model), as a lead. On 0.2.0, `@JsonIgnore` there throws NullPointerException.
- **How it showed:** `dataAs` threw for the record's own JSON, also with `@JsonIgnoreProperties` and `@JsonIncludeProperties`.
- **Cause:** Jackson refuses every missing primitive parameter, and the failed read-back counted as a write-only class.
- **Fix:** `OmittedParameters` reads it as 0 or false, if an annotation ignores it and the record does not write it.
- **Unchanged:** A primitive component with `READ_ONLY` or `WRITE_ONLY` access still makes its record fail to read its own JSON. A 0 there would replace a value silently.
- **Test:** `OmittedValueTest.readsAnIgnoredPrimitiveComponentAsZero`, seen to fail without the fix.
- **Cost:** None known.
