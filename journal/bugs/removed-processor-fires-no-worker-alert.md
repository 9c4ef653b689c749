# A removed processor fired the alert for missing workers

Script: `undo__removed_processor_fires_no_worker_alert`. Found by the tester of the operator's undo tools (a model).

**How it showed.** `surety_processor_workers` stayed at 0 for the retired id.

**Cause.** Meters were registered for every id, and never removed.

**Fix.** A scrape removes the meters of removed ids.

**Test.** `RemovedProcessorMetricsTest`.

**Cost.** None.
