# A rollback dropped the newer version's state fields

No script. Found by an earlier audit (a model).

**How it showed.** Version 1 rewrote a record without version 2's `feeCharged`, and version 2 then charged the fee again.

**Cause.** Unknown properties are ignored when state is read, and so are missing when it is written.

**Fix.** While a higher version is rolled back, deliveries say so. The worker then finds the fields that the older class drops, keeps them in an updated object,
and fails the event if the object may have been replaced or moved. The merge is that of an earlier, unreleased attempt. The flag follows from the partition's
rolled-back versions, and needs no field in each checkpoint.

**Limits.** Two builds of one version needed [another fix](rollback-between-builds-of-one-version.md), which also stores the writer in each checkpoint. A replacement that only raises numbers looks like an update.

**Test.** `RollbackStateTest`.

**Cost.** One optional field of the worker protocol, which released workers ignore. While rolled back, each changed value is parsed several times, and a changed
text beside an unknown field parks its stream. Speed not measured.
