# A large provider file causes elections

Scripts: `scale__large_provider_file_causes_elections` and `leads__restart_with_large_provider_file_stops_appends`.

- **Found by** the testers of scale and of leads (models).
- **How it showed.** A file with 118,000 or 220,000 accounts caused dozens of elections, and appends stalled for 5 to 12 s.
- **Cause.** Four steps handled all accounts on threads that carry heartbeats: the leader's preview on the network thread, the commit on the metadata group's thread, each partition's `Configure` entry on its event loop, and gossip. A reply to gossip had the whole metadata, and each round asked for it again until one reply came within a second.
- **Fix.**
  - The first two run on threads of their own, outside the monitor that a node's status needs. A large command gets time for its reply, and a node's leaders commit a large change one at a time.
  - A partition stores a table by chunk, and the history of a large change in 1,024 hash buckets (`Rule.ACCOUNT_CHUNKS`). That is about 1,900 keys for 220,000 accounts, instead of 440,000.
  - A delta states the digest of its result, so a process decodes it once and not for each replica.
  - Gossip omits tables over 256 KiB. The receiver fetches them from one peer at a time, on other threads.
- **A wrong guess.** I had planned a staged table, a switch and a merge in the background. The profile showed that three quarters of the entry's time was sorting its keys and saving their undo records, which fewer keys remove.
- **What remains.** The entry is still one task, whose time grows with the changed accounts, up to the file's limit. On cores with a load average of 4 each, the first script still had a stall of 4 s.
- **Tests.** `StoredAccountsTest.writesFewKeysForAChangeOfAllAccounts`, `pinnedVersionsKeepTheirAccountsAcrossSmallAndLargeChanges` and `deletesTheKeysOfFeatureVersion3InSeveralSteps`, and `MetadataReplicaTest.appliesAFileOnAnotherThreadThanTheLogs`. The fetch has only the scripts.
- **Cost.** Two more hand-overs between threads for each metadata command. A change of one account writes its chunk, about 10 KB. Loading an old version of a provider takes one more scan. The keys of feature version 3 are deleted 1,024 at a time, with later changes of the configuration.
