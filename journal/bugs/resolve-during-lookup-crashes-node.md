# A resolution during a lookup ended the node

Script: `effects__resolve_during_lookup_crashes_node`.

- **Found by** the effects tester (a model).
- **How it showed.** NullPointerException in `LookupPages.finishPage`.
- **Cause.** The resolution replaced the lane's progress, which the former head's lookup still needed.
- **Fix.** A call keeps the progress that it began with, and a late reply never replaces that of a later head.
- **Test.** `ResolutionTest.survivesTheLookupOfAHeadThatHasSettled`.
- **Cost.** None.
