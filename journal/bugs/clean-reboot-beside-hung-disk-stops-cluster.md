# A clean reboot beside a hung disk stopped the cluster

- **Script:** `core__clean_reboot_beside_hung_disk_stops_cluster`. **Found by** the core tester (a model).
- **Symptom:** one node's disk hung while it answered ready. Another was stopped and rebooted, had no seal, and waited for the first one's report.
- **Cause:** a voter counted as available if it answered pings.
- **Fix:** a voter whose status shows a log write of a second counts as unavailable, so the seal is left, and with another voter. A node is not ready while a write has run for 5 s.
- **Remains:** a voter that dies during the reboot, after a stop that left no seal. See `journal/disk-proofs.md` for why a seal is not always left.
- **Test:** `ConsensusScenarioTest.cleanRebootBesideAHungDiskKeepsTheQuorum`.
- **Cost:** a node whose writes wait on a disk without any space is not ready either.
