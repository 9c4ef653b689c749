# Console: users' text reordered its neighbors

- **Found by:** the console tester (a model)
- **How it showed:** Hebrew array items swapped, and U+202E drew `100` as `001`.
- **Cause:** Values were joined into one text node.
- **Fix:** Each name and JSON string is isolated, and invisible characters are escaped as the CLI does.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "data keeps its order of keys, and no text changes the direction of its neighbors".
