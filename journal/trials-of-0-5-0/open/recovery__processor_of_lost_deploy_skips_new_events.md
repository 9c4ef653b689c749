Rank 1*: After a restore, a processor that was deployed after the backup never gets events that the restored cluster acknowledges, so their charges vanish without a record.

**Promise:** B2, G4 ("An event of a type that the running code declares is skipped only by an operator's recorded decision"). guides/writing-processors: "`LATEST` starts when its first worker connects", and "Events wait while there is no worker". The event is not part of the lost history: it is acknowledged after the recovery.

**Trigger:** Three nodes, no fault. A backup precedes the first deploy of a processor with `start = LATEST`, as the shipped `OrderProcessor` has. Its worker keeps running through the restore. Step 2 of "After history was lost" confirms the producer's token before the worker's, and the producer appends in between.

**Expected:** The event is processed once the worker is admitted, or the append is refused until then.

**Actual:** `order-2` is stored and never processed. `order-3` is charged. The stream has no record of the skip, and `cluster status` shows 0 for hosts behind, parked and withheld.

**Runs:** 3 of 3. The control, with the deploy before the backup, passes.

**Cause:** The restored metadata lacks the registration. The worker registers the processor again as a new one, with a new barrier (`ProcessorRules.registerProcessors`, `ConfigurationApplier`), which lies after every append since the recovery. The guide gives no order for the tokens, and step 1 does not list deploys.

**Siblings (by reading):** One `tokens confirm` for both names, because a refused worker redials after 1 s while producers retry their 503. A producer with the root token. A worker whose token was created after the backup. A forced recovery from older metadata, and an archive restore to an earlier time. Step 1 also omits lost `processors remove`, `pause`, rollouts and retention rules. A type that a lost deploy added to an existing processor held: 150 of 150 such events were processed.

**Fix:** Until the recovery is finished, register an unknown `LATEST` processor at the offsets that the recovery left, or refuse appends until an operator has confirmed the deploys. The first is wrong for a processor that really is new, so it needs an end, or the worker's statement that this cluster has already registered it. The script accepts both: it repeats a refused append.
