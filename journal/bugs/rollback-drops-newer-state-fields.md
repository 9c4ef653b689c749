# A rollback dropped the newer version's state fields

No script. Found by an earlier audit (a model).

**How it showed.** Version 1 rewrote a record without version 2's `feeCharged`, and version 2 then charged the fee again.

**Cause.** Unknown properties are ignored when state is read, and so are missing when it is written.

**Fix.** While a higher version is rolled back, deliveries say so. The worker then finds the fields that the older class drops, keeps them in an updated object,
and fails the event if the object may have been replaced or moved. The merge is that of an earlier, unreleased attempt. The flag follows from the partition's
rolled-back versions, and needs no field in each checkpoint.

**Still open.** Two builds of one version are not told apart (`keepsAFieldOfAnotherBuildOfTheSameVersion`, expected to fail). The earlier attempt numbered
builds in each partition, which is a feature of its own. A replacement that only raises numbers looks like an update.

**Test.** `RollbackStateTest`.

**Cost.** One optional field of the worker protocol, which released workers ignore. While rolled back, each changed value is parsed several times, and a changed
text beside an unknown field parks its stream. Speed not measured.
