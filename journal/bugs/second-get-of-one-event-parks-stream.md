# A second `get` in one event parked its stream

- **Script.** `sdks__second_get_of_one_event_parks_stream_after_rollback`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a rollback, Python and TypeScript failed for an object that the event never changed.
- **Cause.** The objects that `get` decoded from a pending write had no origin. Nor had those in a set or a `Map`.
- **Fix.** Each decoded copy is linked to the instance that it stands for, as in Java.
- **Test.** In `sdks/value-cases.json`: "an instance survives repeated gets and sets"
- **Cost.** None.
