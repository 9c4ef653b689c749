# A class that Jackson cannot construct was refused for a field such as `name_`

- **Found by:** the tester of the clients (a model), in direct calls of `Json`. No release had it.
- **How it showed:** Data with the field `name_` and the getter `getName()` was refused as having no property.
- **Cause:** The check of such classes matches getters by name, because another getter can return the same scalar by chance.
- **Fix:** A getter also counts if it has the field's value, and its name without underscores or the prefix `m`.
- **Unchanged:** A scalar field whose getter has an unrelated name still needs an annotation, as the changelog says. Nothing tells it from a field that is lost.
- **Test:** `LostValueTest.findsTheGetterOfAFieldWithAPrefixOrSuffix`, seen to fail without the fix.
- **Cost:** None known.
