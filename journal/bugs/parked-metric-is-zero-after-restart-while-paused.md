# The gauges of parked streams read 0 under a new leader

Script: `undo__parked_metric_is_zero_after_restart_while_paused`. Found by the tester of the operator's undo tools (a model).

**How it showed.** With the processor paused, 5 parked streams counted as lag and not as parked.

**Cause.** Only a dispatch, which needs an active worker, moved a host to the parked ones.

**Fix.** Without an active worker, a parked checkpoint's host is parked directly. Every activation of workers examines the parked hosts again.

**Test.** `ParkedStatisticsTest`.

**Cost.** One read for each parked stream when workers become active. Speed not measured.
