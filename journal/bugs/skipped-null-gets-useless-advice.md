# The refusal of a skipped null gave advice that could not help

- **Found by:** a tester of the binding's fixes (a model), as a lead.
- **How it showed:** A null under `@JsonSetter(nulls = SKIP)` comes back as the field's initial value. The error advised only `@JsonInclude(ALWAYS)`.
- **Cause:** The check cannot tell whether the writer or the reader dropped the null, and named only the writer.
- **Fix:** The error names both.
- **Test:** `OmittedValueTest.namesTheAnnotationThatSkipsANull`, seen to fail without the fix.
- **Cost:** None.
