# A new leader finds due obligations only behind a backlog

- **Found by:** a tester (a model), as a lead: a takeover during a mass expiry delayed other providers' effects by 55 s. No script.
- **How it shows:** One node had 1,008,000 obligations of a paused provider, and 128 of another provider that fell due during its restart. One run each, on a busy machine, from readiness to the last of the 128 effects:

  | Backlog | Delay | Slowest effect of a new event |
  |---|---|---|
  | In one stream, expiring | 70 s | 0.4 s |
  | In one stream, not expiring | 28 s | 0.1 s |
  | In 112 streams, expiring | 39 s | 1.5 s |

- **Cause:** A new leader learns of open obligations from one index, ordered by stream, at 256 for every 5 ms at most. So a million take at least 20 s, and their expiries slow the pages further.
- **Fix:** [A stored index of lane heads](../lane-index.md).
- **Test:** `BacklogTest.newLeaderSendsDueObligationsBeforeItHasReadABacklog`.
