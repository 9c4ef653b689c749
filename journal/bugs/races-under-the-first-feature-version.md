# The rules for races are off under feature version 1

- **Found by** a tester (a model), from reading. Confirmed by reading, and not run.
- **What holds:** `ForgottenRecords.mayBeRepeated` is false for an entry of feature version 1, so a backlog that runs then has the bugs of 0.2.0, as `docs/guides/upgrades.md` says of every rule.
- **Why nothing changes:** A restore [raises the version](old-backup-with-stopped-member-charges-backlog-twice.md) unless a running member, or one with replicas, has release 0.2.0. That node applies the same entries and can lead, so no other rule can hold.
  The restore's steps now say to start every node with this release.
