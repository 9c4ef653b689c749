# A retained provider was not removed by a later file

- **Found by** the tester of the effect rules' fixes (a model), as a lead. No release had it.
- **How it showed.** A file omitted a provider with open obligations. After they had settled, a changed file still left it configured.
- **Cause.** A file removes only what the node's previous file had, and that no longer had it.
- **Fix.** The applied digests mark it as retained, so any changed file that omits it removes it. `providers apply` with that provider clears the mark.
- **Test.** `ProviderUpdaterTest.aLaterFileRemovesARetainedProviderUnlessItWasAppliedAgain`
- **Cost.** None known.
