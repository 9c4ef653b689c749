# Two damaged followers could discard their logs at once

- **Found by** a model that read the source.
- **Symptom:** not shown on real processes. Each decided from a status that can be 200 ms old, and two discarded logs of three need a forced recovery.
- **Cause:** nothing ordered a replica's decision after the other's.
- **Fix:** `RebuildCheck` first reports a quarantine, then exchanges statuses with every other replica, and decides again. Of two that do so at once, at least one sees the other.
- **Test:** `RebuildCheckTest`.
- **Cost:** one exchange of statuses before a rebuild.
