# Two discarded logs waited for a replica that cannot lead

- **Found by** the consensus simulation (seed 5221 at the time), once it discarded two logs at once, replaced processes in their disk check, and ran a model of 0.2.0. Never released.
- **Symptom:** the third voter lagged, and only a learner had the discarded entries. Every voter said "catching up" for ever. Nothing more was lost.
- **Cause:** `DiskVerdict` took any reported log for a source, but only a voter is elected.
- **Fix:** only a voter's log counts, so the group now asks for a forced recovery.
- **Test:** `DiskVerdictTest.discardedLogsAreLostIfOnlyALearnerHasTheirEntries`. The simulation expects no recovery only if no voter has the discarded entries, or their replicas have restarted.
- **Cost:** none.
