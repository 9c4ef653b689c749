Rank 3: The SDKs' own conversion errors still put data into spans: a map's keys in Java and TypeScript, and an amount in Python.

**Promise:** TR3, guides/tracing: spans "never contain data or payloads".

**Trigger:** `dataAs` or `parseData` meets a wrong value in a map whose keys are email addresses. Python's `parse_data` meets a number that a `float` would round.

**Expected:** No part of the data in a span.

**Actual:** `event data, field "shares.ada@example.com": expected JSON for ...`, `TypeError: data.shares.grace@example.com: Invalid input`, and `ValueError: 4242424242.424242424242 would be rounded to ...`.

**Runs:** 2 of 2, and once with other values. The control passes.

**Origin:** 8f8b4965 moved only Jackson's message in `createMismatch`. It did not cause the bug.

**Cause:** `DataCodec.formatField` and the TypeScript SDK's path of an issue name map keys like fields. Python's message about rounding starts with the number.

**Siblings (by reading):** `DataCodec.writeValue` has Jackson's message on its first line. A state key's id, as in `forId(email)`, is in the first line of each state error.

**Fix:** Export only the exception's class for an error of the SDK itself, or move paths and values to the second line in all three SDKs.
