# Clock skew within the limit repeated a comment

- **Script.** `connectors__clock_skew_within_the_limit_repeats_a_comment`
- **Found by** the connectors tester (a model).
- **How it showed.** Behind a proxy with the nodes' clock, a lookup started 55 s after the comment.
- **Cause.** A timed send trusted the `Date` header.
- **Fix.** The search for the key starts `max_clock_skew` earlier, unless the newest entry's own time bounds the send. Similar messages keep the narrow range.
- **Test.** `VendorOperationsTest.searchesBeyondTheDateHeaderForTheKey`. The pages of `VendorConnectorsTest.slackScansTheTimeOfTheSendWhateverTheClockOffset` now start with a current message
- **Cost.** A lookup can read more pages. An unanswered review request is unknown if the same reviewer was requested within `max_clock_skew`.
