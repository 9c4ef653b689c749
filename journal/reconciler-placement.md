# Where the reconciler runs, and what it keeps in memory

## Problem
Something has to call providers. Wherever it runs, its death leaves the calls in flight in doubt, and its start must not
flood providers or read history.

## Options for the location
These were decided by counting, not by building each.

| Option | Cost of a deploy | Per effect | Verdict |
|---|---|---|---|
| In the stream's host, on the worker | Every call in flight becomes a doubt: at 4 x 200 requests/s and 50 ms, about 40 each deploy, and on a keyless provider each blocks its lane for `request_lifetime`. A stream with open work must be woken without traffic | one more round trip to commit the attempt | lost |
| A separate fleet of senders | nothing | two more network hops, and a lease protocol between partition and sender | lost |
| On the partition leader | nothing | the attempt rides in the entry of the processor's commit, and the next attempt in the entry of the outcome: 3 entries an event (`ObligationTest.takesThreeLogEntriesFromAppendToOutcome`), 1 for each further effect of a busy lane | chosen |

The price is that connectors and secrets live on nodes, and that a node's death does cause doubts.

## Riding attempts without predicting offsets
The leader does not know a new obligation's offset until the commit is applied. Predicting it breaks whenever an append is
ordered in between. Instead `StartAttempt` names a lane and the state machine runs the effect rules itself on whatever the
head is. A rider only ever starts a first attempt, and a wrong guess costs one returned permit.

## One index instead of three
The plan had indexes of lanes and of deadlines besides the open obligations. The open-obligation entries already have
both facts: the head has no predecessor, and each has its deadline. So a leader scans that one table, keeps a small object
for each lane, and keeps only the deadlines of the next 90 s. The 30 s rescan, which is needed anyway to repair lost marks,
brings in the later ones. That saves a write and a tombstone for each obligation with a TTL. Processor timers do
have a time-ordered index, because 6M streams with a timer a month away should not be rescanned.

## Lanes as linked lists
A lane as a key range makes "find the next head" a seek over the tombstones of all settled predecessors, the classic way in
which a queue on RocksDB degrades. With previous and next offsets in each entry, every operation is a point read, also the
expiry of an entry in the middle. It costs one more update of the neighbour for each insert and removal.

## Paging lanes in and out
Considered: keep only a window of lanes in memory and rotate a cursor over the index. A stream with 100,000 targets is
contiguous in that index and would fill the window, so fairness would need a cursor for each stream. A lane in memory is
small, so all are kept, with a cap of 200,000 for each provider and partition as the bound.
