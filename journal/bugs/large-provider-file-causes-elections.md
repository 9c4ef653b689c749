# A large provider file causes elections (partly fixed)

Scripts: `scale__large_provider_file_causes_elections` and `leads__restart_with_large_provider_file_stops_appends`. Both still fail.

- **Found by** the testers of scale and of leads (models).
- **How it showed.** A file with 118,000 or 220,000 accounts caused dozens of elections, and appends stalled for 5 to 12 s.
- **Cause.** Three steps handled all accounts on threads that carry heartbeats: the leader's preview on the network thread, the commit on the metadata group's thread, and each partition's `Configure` entry on its event loop.
- **Fix.** The first two now run on threads of their own, outside the monitor that a node's status needs. A large command also gets time for its reply, so it is not repeated while it runs. A node's leaders commit a large change one at a time.
- **Not done.** Each partition still applies the change in one entry, which stores two keys for each account. In thread dumps, that was nearly all that remained on the event loops. Appends stalled for 4.6 s and 7.0 s, at a load average of 47 on 32 cores. Pages that change the live table would change the settings of a version to which doubts are pinned. So the fix needs a staged table, a switch, and a merge in the background, which followers must also follow through installed changes.
- **Test.** `MetadataReplicaTest.appliesAFileOnAnotherThreadThanTheLogs`.
- **Cost.** Two more hand-overs between threads for each metadata command.
