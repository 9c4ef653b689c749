# Console: a refusal was lost if its dialog was closed

- **Found by:** the console tester (a model)
- **How it showed:** A 409 was never shown.
- **Cause:** The error was written into a dialog that had left the page.
- **Fix:** A failure opens its dialog again.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "a decision whose reply is lost is not offered again, and a late refusal is shown".
