Rank 3: A Python producer gets 409 when it repeats an event with an equal `set[int]` that it has built in another order.

**Promise:** G10 and PY4: a repeated append returns the first offset.

**Actual:** `{1, 9}` is stored, and `{9, 1}` gets 409. Nothing is lost or stored twice.

**Runs:** 2 of 2. The control passes. 0.4.0 has the bug too. By the code, sorting every set had fixed it, and the fix of `values__python_repeat_of_integer_set_gets_409_after_upgrade` has brought it back.

**Cause:** `_Correction._correct_value` keeps the iteration order for numbers and UUIDs. Their hashes have no seed, but the order of colliding elements depends on the order of insertion.

**Siblings:** The opposite case, seen in direct calls: a `set[tuple[int, int]]` and a `set[timedelta]` are now sorted, and 0.4.0 wrote another order, so their repeats across the upgrade have other JSON.

**Fix:** Write every set sorted. After a 409, send the event once more in the iteration order of 0.4.0.
