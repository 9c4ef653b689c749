# Pending jobs kept further lanes unsent

- **Script:** `core__pending_jobs_keep_further_lanes_unsent`
- **Found by:** the core tester (a model).
- **How it showed:** With 16 providers on 256 MiB, 1,024 of 1,500 long jobs were sent, and the others waited as `ready`.
- **Cause:** An accepted lane stays in the table while its job runs, and a rescan replaced only heavier lanes.
- **Fix:** [The limit is higher again](backlog-of-many-lanes-ends-every-start.md). At any limit, `LaneRotation` lets untracked lanes replace those that wait for a timer, in the order of the index.
- **Wrong at first:** Blocking the rotation at the first lane that was tracked for under 15 s made it too slow. Without the condition that half of the table is idle, a backlog of sends would displace every poll.
- **Test:** `BacklogTest.pendingJobsTakeTurnsInAFullLaneTable`
- **Cost:** A replaced lane loses its backoff, so an overfull table adds up to one call for each of its entries in 15 s.
