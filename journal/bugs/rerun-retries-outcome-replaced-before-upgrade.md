# A rerun ran an outcome that a rerun before the upgrade had replaced

- **Script:** `upgrade__rerun_retries_outcome_replaced_before_upgrade`
- **Found by:** the tester of the operator's tools (a model).
- **How it showed:** After the upgrade, code that retries expired charges was run again over a cancellation. Its retry was charged beside the charge of the rerun on 0.2.0.
- **Cause:** Only a flag in the outcome showed the replacement, and that is set from feature version 2 on. The same held for the outcome's first run and for rebuilds.
- **Fix:** From feature version 2, all four readers of that flag also check the rerun mark of the obligation's source event, which 0.2.0 did store.
- **Test:** `RerunTest.refusesAnOutcomeThatWasReplacedBeforeFeatureVersion2` and `omitsAPendingOutcomeThatWasReplacedBeforeFeatureVersion2`.
- **Cost:** Two more reads at each use of an outcome that is not `fulfilled`. Speed not measured.
