# Console: a paused or removed processor looked active

- **Found by:** the console tester (a model)
- **How it showed:** Both had an ordinary row.
- **Cause:** The table did not show the API's `state`.
- **Fix:** It has that column.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "an incomplete backlog is unknown, and a paused or removed processor says so".
