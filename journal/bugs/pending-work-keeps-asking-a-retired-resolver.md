# Pending work kept asking a retired resolver

- **Script.** `connectors__pending_work_keeps_asking_a_retired_resolver`
- **Found by** the connectors tester (a model).
- **How it showed.** It waited as `credentials`, and no repin found it.
- **Cause.** It followed the resolver only if nothing else had changed, and a failing resolver was no failed call.
- **Fix.** It follows whenever the provider's `url` is the same. A failing pinned resolver counts as a failed call.
- **Test.** `ReplacedSettingsTest.pendingWorkFollowsAResolverThatMovesTogetherWithAnotherSetting` and `failingResolverOfAnotherUrlAwaitsARepin`
- **Cost.** None.
