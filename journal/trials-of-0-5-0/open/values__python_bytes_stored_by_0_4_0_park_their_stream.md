Rank 2: After the upgrade, the Python SDK refuses `bytes` state that 0.4.0 has stored if its text is also valid Base64, as every hexadecimal SHA-256 digest is, so the stream's events fail until the code changes.

**Promise:** UP4 and PY2. CHANGELOG 0.5.0 names no step for it.

**Trigger:** Unchanged Python code that never changed language. A dataclass has `digest: bytes`, with `hexdigest().encode()`.

**Expected:** The next event commits.

**Actual:** `get` raises "a bytes field holds text that can be Base64 or UTF-8". One of two charges is made.

**Runs:** 3 of 3, and once with the real SDK of 0.4.0 as the writer (`PREVIOUS_DISTRIBUTION`). The control, whose digest has a prefix, passes. **Commit 5645768a has caused it,** on purpose: its journal file and python.md name the refusal.

**Cause:** `_require_unambiguous_bytes` in `_json.py`. The refusal depends on the value: `b"test"` fails and `b"hello"` passes, so a user's tests can miss it. The advised `Base64Bytes` would read such state as other bytes.

**Siblings:** By the source: `parse_data`, and `StateKey("digest", bytes)` or a `TypedDict`, which have no model in which to declare `val_json_bytes`.

**Fix:** The stored text does not show its writer, so a refusal may be unavoidable. Then give it a step in the changelog's "To upgrade", and a declaration that works without a model. That step would be a reason to adapt this script.
