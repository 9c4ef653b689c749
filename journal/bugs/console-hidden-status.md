# Console: errors and waiting were invisible, and Resubmit was offered in vain

- **Found by:** the console tester (a model)
- **How it showed:** An error was off screen while following a stream, a slow page was blank, and Resubmit got 409 for an obligation that a rerun had replaced.
- **Cause:** The banner scrolled away, nothing marked a first load, and the API did not say that an obligation was replaced.
- **Fix:** The banners are sticky, a page says that it is loading, and an obligation has `replaced_by_rerun`.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "a slow page says that it is loading, and an error stays in view" and "an obligation that a rerun has replaced cannot be resubmitted".
