Rank 2: On a new worker, every `set` of a Java state class with a private constant such as a `RoundingMode` fails, so a jar that works on 0.4.0 processes nothing until it is rebuilt.

**Promise:** UP4: existing jars run on new workers. CHANGELOG 0.5.0 names no step for it.

**Trigger:** The class has `private final RoundingMode rounding = RoundingMode.HALF_UP`.

**Expected:** The event commits, as on 0.4.0.

**Actual:** It fails with "it is not a JSON property, so each reader computes it again".

**Runs:** 3 of 3. The control, whose field is static, passes. **Commit 5645768a has caused it,** on purpose: its journal file names the cost.

**Cause:** `ValueComparison.isUnwrittenTime` now refuses every unwritten enum, boolean, `double` and `BigDecimal` other than zero.

**Siblings:** By the source: a flag or a total that the constructor derives from the properties, also in event data that the Java client appends.

**Fix:** Reflection cannot tell a constant from a value of the environment. Give it a step in the changelog's "To upgrade", before the workers are replaced. That step would be a reason to adapt this script.
