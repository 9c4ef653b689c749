# A second restore miscounted withheld sent events

- **Script.** `leads__second_restore_miscounts_withheld_sent_events`
- **Found by** the tester of the leads (a model).
- **How it showed.** A denied sent event stayed counted as denied, and its dismissal made `withheld_count` -1.
- **Cause.** `voidDenials` omitted the built-in provider.
- **Fix.** It includes that provider from feature version 4.
- **Not done, or wrong at first.** Counts that are already wrong are not recounted.
- **Test.** `SentEventTest.secondRecoveryCountsADeniedEventAsWithheldAgain`
- **Cost.** None.
