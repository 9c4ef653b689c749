# A purge after a restart kept the erased stream's log entries

`audit/run.py lifecycle --seed 4503` found an erased stream's events in one node's write-ahead log, although the erasure was `complete`. All nodes had been killed 3.4 s after the erasure.

**The cause.** A purge releases the log up to the index that Raft had delivered when the database was rewritten. After a restart the database can be far ahead of that index, until a leader reports its commit index.
The log in question started right after the snapshot from before the erasure, so nothing had been released, and a later purge copied the entries forward. The quarantine hides most of that window, which is why it is rare.

**The fix.** The purge releases up to the database's applied index, if that is higher.

**The evidence.** Two attempts to hold a node between its quarantine and its first leader failed, so **CI has no deterministic test of this,** only the audit's search for erased bytes.
[An experiment](../experiments/erasure/purge-without-leader.patch) widens the window by rewriting during the quarantine. Without the fix, two nodes rewrote at delivered index 0 with applied indexes 51 and 11, and kept the events. With it, the same test passed.
That shows the mechanism. That the audit's run took this path follows from its files, and was not logged.

**A second way, found by reading.** Copying a group's entries forward undid a release that came during the copy. `LogStoreTest.relocationUndoesNoConcurrentRelease` covers it.
