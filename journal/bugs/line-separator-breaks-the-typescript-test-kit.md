# A line separator broke the TypeScript test kit

- **Script.** `kits__line_separator_breaks_the_typescript_test_kit`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** On Node.js 26, one U+2028 in a payload threw a `SyntaxError`.
- **Cause.** `readline` now also ends a line there.
- **Fix.** The kit splits only at a line feed.
- **Test.** "a line of the test kit's server ends only at a line feed" in `worker.test.ts`. Node.js 20 does not have the bug, so neither that test nor the script was seen to fail there
- **Cost.** None.
