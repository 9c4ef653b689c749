# A rollback parked at a field that an earlier deploy had removed

Script: `deploys__rollback_of_jar_parks_unchanged_processor`, which runs builds, and with `--versions` versions. Found for builds by the tester of the deploy fixes (a model).

**How it showed.** Version 1 stored `coupon`, and version 2 removed it. After a rollback from 3 to 2, the stream parked for "data that only a higher version knows".

**Cause.** While any version was rolled back, every unknown field counted as that version's.

**Fix.** The node marks each stored object and array with its newest writer, and the worker keeps unknown fields only if that is newer than itself. A mark in the checkpoint alone
would still park a stream in which the newer code has changed another key. An entry from before feature version 2 has no mark, and counts as newer.

**Test.** `RollbackStateTest.rollbackDropsAFieldThatAnEarlierVersionHasRemoved` and `rollbackDropsAFieldThatAnEarlierBuildHasRemoved`.

**Regression.** With the two fields, `crashes__one_event_with_many_state_keys_ends_every_start` failed: its worker ran out of a 256 MiB heap. The worker no longer copies the first event's changes.

**Cost.** About 4 stored bytes for each such entry, which do not count against the state limit, and two more fields in each parsed entry. Speed not measured.
