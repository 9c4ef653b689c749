# One crashing event pauses a worker once for each slow event beside it (open)

- **Found by:** The tester of the workers' fixes (a model). It is a regression: 0.2.0 passes.
- **Script:** `workers__one_crashing_event_pauses_other_processors`, which is expected to fail.
- **How it shows:** With one worker, 273 of 752 quick events of another processor waited over 5 s, and up to 23 s. The stall ends by itself. In one run with two workers, there was none.
- **Cause:** `SERIAL` deliveries overlap after 1 s, so one crash raises all the slow ones to `EXCLUSIVE`, and each then [runs beside nothing else](crash-of-one-processor-parks-a-healthy-one.md).
- **Rejected fixes, neither of them run:** Without the overlap, slow suspects would resume one after the other after repeated kills, and each hung one would hold the rest for the event timeout. Without the exclusive run, a healthy stream is parked until an operator acts, which is worse than a pause.
- **Left to try:** Repeat without the overlap only those `SERIAL` deliveries that had started and were lost together. That needs another isolation level in the worker protocol.
