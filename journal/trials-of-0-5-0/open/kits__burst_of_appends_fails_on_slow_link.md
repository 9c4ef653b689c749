Rank 3: On a slow link, nearly every append of a Python or TypeScript burst fails, although the transfer fits the retry timeout.

**Promise:** PY4 and TS5 (appends are retried as the Java client does). journal/bugs/burst-of-small-appends-fails-on-slow-link.md fixed this for Java only.

**Trigger:** 250 appends of 30 kB share a link of 600 kB/s, which carries them in 12.5 s. The request timeout is 2.5 s, and the retry timeout 20 s.

**Expected:** Every append succeeds.

**Actual:** 247 to 249 fail in Python, and 249 to 250 in TypeScript. The failures are reported.

**Runs:** 3 of 3. With 10 appends in flight, none fails.

**Cause:** Both batchers start six requests of up to 512 KiB every 100 ms, up to 256, without a limit on the bytes in flight. They share the link, time out together, and are repeated beside their abandoned copies.

**Siblings:** By reading, Python's `asyncio.timeout` in `Transport._send_request` covers the whole upload, so one batch that takes longer than `request_timeout` never succeeds.

**Fix:** Port `UploadLimiter` and `RequestExecution.extendUploadTimeouts`. Keep time for a repeat, as journal/bugs/burst-of-appends-is-never-retried-after-connections-stall.md requires.
