# No test opened data of 0.2.0

- **Found by** a model that read the upgrade tests. Both fixtures were of 0.1.0.
- **Fix:** `releases/c278b74` has three nodes that the released build wrote until SIGKILL under load. `ReleaseUpgradeIT` runs the same checks on it, and found no bug.
- **What differs from 0.1.0:** an extracted directory counts as a restore, so the test gives each marker its new inode, and uses an empty witness directory. On another machine nothing proves that the
  killed senders have stopped, so the fixture's keyless provider has a `max_sender_pause` of 15 s.
- **Failed attempt:** the first archive had 403 MB, because each node's `reserve` is incompressible. The writer now omits it, as a backup may. It was removed from this archive by repacking.
- **Cost:** 270 KB in the repository.
