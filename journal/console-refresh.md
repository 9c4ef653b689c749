# Refreshing the console

The console replaced the whole view every 2 s. That lost the focus and clicks in progress, and its remedy for the selection, not updating while text was selected,
froze the page after any double click.

`patch.js` now updates the existing nodes. Matching by position alone would be unsafe: between a press and a release, one stream's Skip button could become
another's. So links, buttons, rows and panels have keys, and a button's key is the sentence that names its subject. A library would need a build step, which the console does not have.
A separate timer shows the data's age, because a request to a stopped node takes 15 s to fail.

Paging assumed that a page has 50 records, but a node also ends it at 4 MiB. Following read the last 50, and missed whatever else arrived in 2 s.
Both now read an explicit range of offsets, with as many requests as it takes.

`ok` meant that no breaker was open, which needs traffic. A provider now also counts the lanes whose last call was unanswered, and a count that lacks a partition is shown as a lower bound.

Playwright's own Firefox is a patched download. Its `moz-firefox` channel drives the distribution's Firefox over WebDriver BiDi, so the same tests run on both browsers.
Two tests needed a change for it: a synthetic double click left no selection, and Firefox reports a deliberate Trusted Types violation as a page error.
