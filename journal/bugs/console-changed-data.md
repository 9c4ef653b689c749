# Console: keys, names and filters were misleading

- **Found by:** the console tester (a model)
- **How it showed:** Integer keys moved to the front, names that differ in whitespace looked alike, and a mistyped provider gave "None."
- **Cause:** JavaScript orders integer keys, HTML collapses whitespace, and the API accepts any provider as a filter, since a removed one still has outcomes.
- **Fix:** Integer keys get a prefix while they are parsed. Unusual whitespace in a name is escaped. An empty result checks its provider.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "data keeps its order of keys" and "names that differ in whitespace look different, and an unknown provider is an error". The first also has a number that a double cannot hold.
