# Console: a lost reply invited a second decision

- **Found by:** the console tester (a model)
- **How it showed:** The dialog said that the node does not answer, and a second click recorded the decision twice.
- **Cause:** Every failure was shown as a refusal.
- **Fix:** Without a 4xx, the dialog says that the action may have taken effect, and cannot be confirmed again. A command also carries a deadline, as the Java client's do. That costs one more request.
- **Test:** in `console.test.ts`, on Chromium and Firefox: "a decision whose reply is lost is not offered again, and a late refusal is shown".
