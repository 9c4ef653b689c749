# A worker of 0.1.0 dropped every obligation of a rerun

Script: `operator__rerun_on_worker_of_earlier_release_records_nothing`. Found by the tester of the operator's tools (a model).

**How it showed.** The rerun reported 5 applied, recorded nothing, and its repeat was refused as `already_rerun`.

**Cause.** That worker ignores the `rerun` flag and discards the output, and the node took that for an event without obligations.

**Fix.** A worker's hello says whether it supports reruns. A worker of 0.2.0 is known by its `max_uncached_state_bytes`. Such workers take precedence. Without
one, the stream is parked with that reason, and continues when one connects.

**Test.** `RerunTest.waitsForAWorkerThatSupportsReruns`.

**Cost.** One optional field of the worker protocol. Workers of 0.1.0 get no events while a newer one of the same version is connected.
