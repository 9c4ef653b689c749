# Reading the code as its next maintainer

The reading followed one event from append to outcome: the HTTP route, the router, the partition's thread, the batcher, the state machine,
the dispatcher, the worker, the reconciler, the provider gateway and the store, and also the Java client. It did not cover the scheduler's
internals, the write-ahead log, the disk check, authentication or the console. Two questions found most bugs: what happens when this bound
is reached, and what is still held if this line throws.

## Bugs
Each has a test that failed before its fix.

| Bug | Why no test or fault run had found it | Fix | Test |
|---|---|---|---|
| 200,000 lanes with a distant `not_before` filled a leader's lane table for as long as they waited. No other obligation of that provider and partition was sent, however due | The test of waiting lanes had 1,000 | A lane that is not due within three rescans is not tracked, as was already so for deadlines | `BacklogTest.sendsADueObligationHoweverManyAreScheduledForLater` |
| One stream with 200,000 lanes filled the same table, so a small stream never reached the fair queue | The fairness tests start behind that table | 50,000 more entries are reserved for streams with at most 1,000 open obligations | `BacklogTest.queuesASmallStreamForAPermitHoweverManyLanesALargeOneHas` |
| An operator resolved a doubt as failed while a lookup was in flight. Its answer, `applied`, was dropped, so a resubmission would have duplicated the effect | Late proof was kept only for an untouched `outcome_unknown` | Proof is noted unless the stream already shows the effect, and the note bars a resubmission | `ObligationTest.notesProofThatContradictsAnOperatorAndRefusesTheResubmission` |
| A leader that read a corrupt value between a grant and its call lost the permit. The node rebuilds the replica and keeps running, so the slot of the concurrency limit stayed taken. The later commands of that entry were never answered | The corruption must first be met on that path, and the checker sees neither a slot nor a request that a client repeats elsewhere | The batcher keeps unfinished commands for the term's end, and the reconciler cancels a permit when a read throws | `CorruptReadTest` |
| A skip of a stream's last event left its host counted as parked until the next event or election | No test read the count after such a skip | The skip releases the host | `StreamTest.countsNoParkedHostAfterTheLastEventOfAStreamIsSkipped` |

The dispatcher's callbacks also read the store at a term's end, which could throw again inside the handler of a corruption. They now do nothing then.
This one has no test.

A count of lanes for each stream would be a stricter form of the reserve, but costs a map entry for each stream on the path of every event.
The stream's open count is already in its head, and is read only when the table is full.

5,000 new simulation seeds (200,000 to 204,999) found no violation after these fixes.

## Suspicions that were wrong
- A huge `max_sender_pause` overflows the lapse time. `Units` refuses more than ten years.
- A rebuilt replica forgets its calls in flight and tells a new leader that it has stopped. `PartitionRuntime` outlives its replicas for this reason.
- A commit of 32 MiB cannot be replicated. The frame limit is 256 MiB.
- A worker's cached state survives a rejected commit. It is cached under the delivery's epoch, which then never matches.

## Tests that were missing
Expiry during a stalled call, waiting without log entries, a prepare with several pages, the removal of a provider in use, `InputValidator`,
and golden values of `StreamHash` all passed at once. The test of a slow replica move fails when the old margin of 1,000 entries and
the old end of a move are put back.

`ReplicationTest.failedTransferEndsTheTerm` forces a timed-out leadership transfer. It cannot force the race of [bugs/chaos.md](bugs/chaos.md), which lies between
two statements inside JRaft.

## Repetition and unused code
A search for repeated runs of six lines found 209 pairs, nearly all of them option declarations, constructors, proto fields or test set-up. Comparing
methods of the same name found more: the checksummed file (node and Raft), the error response (core and router), the invalid-input exception
(three copies) and the parsing of a peer message. Each is now written once. Three unused harness methods were deleted. No file needed a split: the longest
product file has about 400 lines. Private methods with a bare verb as their name, and the words "ride" and "sweep", were replaced.

## Weaknesses that remain
- Dozens of blocked accounts or targets, which fill the lane table and then its [overflow quota](lane-admission.md) one after another, still exclude that provider's other lanes in the partition.
- A full lane table is refilled in key order, not by age.
- Each obligation copies its source event's trace attributes, up to 16 KiB, so 10,000 obligations of one such event store 160 MiB.
- Operator commands are accepted while a lookup is in flight. A contradiction is then visible as a note, but the outcome stays the operator's.
