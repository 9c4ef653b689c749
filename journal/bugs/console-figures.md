# The console showed wrong figures

- **Source:** the console's tester (a model), in Chromium. There are no scripts.
- **Test:** `cli/src/test/typescript/console/figures.ts` has one test for each row, in a browser. The tests of the outcomes, the denial, the timers, the usage and the archive replace the node's response.
- **Cost:** `GET /v1/streams` has `record_count`. A stream's page reads up to 1,000 timers instead of 20.

| Symptom | Cause | Fix |
|---|---|---|
| A trimmed stream counted its trimmed records, also in `streams list` | The next offset was shown as a count | The listing has the count, and the timeline subtracts the first offset |
| A retention of 150 s showed as "3 min" | It was rounded like a measured duration | The largest unit that divides it |
| Outcomes showed only an error once any of today's was trimmed | The console's own default for `since` got 410 | It then starts with all that remain. A user's own `since` still gets the error. The tester of these fixes (a model) found the error on later pages, whose links now mark the default |
| An operator's denial showed as "expired: cancelled" | The badge ignored `operator` | "expired, by an operator" |
| The first 20 timers by name were shown | A node lists them by name | The 20 that are due first, among up to 1,000, with a notice that says so |
| "Follow the end" stayed at the top | Only a page that was already at its end followed | The link scrolls |
| An erased stream's page was blank below the error | No view had that case | A heading, with the node's message |
| Usage without a quorum said that no stream was active | The text ignored `complete` | "Unknown" |
| A failing archive showed one exception for each node, while every provider was "ok" | The providers' badges ignored the archive | Equal messages are joined, and each provider has a badge |
