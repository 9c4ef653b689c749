# A primitive that the enclosing property ignores was required

- **Script:** `json__primitive_ignored_by_its_owner_parks_stream`
- **Found by:** the second tester of clients and connectors (a model).
- **How it showed:** `context.set` refused the JSON that it had just written. No release had that for state.
- **Cause:** `RequiredPrimitives` listed the required properties before Jackson applied the enclosing property's annotations.
- **Fix:** It lists them for each contextual deserializer.
- **Test:** `MissingPrimitiveTest.requiresNoPrimitiveThatTheEnclosingPropertyIgnores`, seen to fail without the fix.
- **Cost:** none known.
