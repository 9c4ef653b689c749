# A private field named isbn was dropped from event data

- **Script:** `json__field_whose_name_starts_with_is_is_silently_dropped`
- **Found by:** the second tester of clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** The provider got `"book":"null"`.
- **Cause:** `ValueFields` took every accessor that starts with `is` or `get` for a getter, and data may omit a property that has one.
- **Fix:** `is` counts only with a boolean result, and `get` only before the field's name.
- **Test:** `SilentChangeTest.refusesAPrivateFieldWhoseAccessorOnlyLooksLikeAGetter`, seen to fail without the fix.
- **Cost:** Such a class is refused until it is annotated.
