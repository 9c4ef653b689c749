# Bounds on memory and descriptors

## Problem

Most queues had a bound, but it was a count, or a constant for each partition that ignored the heap. 1,024 calls with payloads of 1 MB hold
about three copies each, so a slow provider ended every node with `OutOfMemoryError`, and each new leader did the same. Replies, worker results and
forwarded requests had no byte bound. The launcher's `-Xms768m -Xmn512m` did not fit `-Xmx256m`. Nothing counted descriptors, so connections
without a token took those that the log needed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| One pool or several | One pool lets appends take the memory that the results and replies which would free it need | One class, `ResourceBudget`, and a share for each stage. [Pools](memory-pools.md) have since replaced the shares |
| Where a call waits | In the gateway: the attempt is committed by then, its lease runs, and the payload is loaded. Before the attempt: needs the payload's size | Before the attempt. The record is read there and reused for the call, so no read is added. A size in the open-obligation index would save a read for waiting lanes, but old data lacks it |
| How a waiter wakes | Waiter lists across threads, or a poll | A poll every 10 ms, only while something waits. Small commands and deliveries skip the shared counters |
| Replies | Reserving each chunk lets all replies hold a part and none finish. Failing a reply creates a doubt | Reserve the whole body, and stop reading the socket until that succeeds. Two budgets, so that a chunked reply that outgrows the first cannot deadlock |
| A reply over 8 MiB | As empty: a 200 that says `declined` became `fulfilled`. Always in doubt: an applied effect ends as `outcome_unknown` | Cut long strings, which keeps the state readable. Otherwise in doubt |
| Idle connections | A timeout alone leaves a window in which the descriptors run out. Refusing new connections refuses the clients with a token | Evict by phase, and pause `accept` while nothing may be evicted. The limiter is on the listening channel, because Vert.x reports a connection only after its TLS handshake |

## Runs

Three nodes, two workers and a provider on four cores of a busy machine, so the times mean nothing. All but the last ran on JRaft.

| Heap | Load | Result |
|---|---|---|
| 256 MiB | 400 obligations of 1 MB released at once, then 400 replies of 4 MB | All fulfilled, with 800 calls |
| 256 MiB | Then batches of 4 MB from 48 clients | A node ran out of heap. The followers' backlog was still 16 MiB for each group |
| 256 MiB, backlog of 2 MiB | Those batches, then 400 large reads from 100 clients | A node ran out of heap during the reads |
| The same, without JRaft's buffer pool | The same | No exit; 368 reads answered and 32 refused |
| 2 GiB, without that pool | 1,200 obligations of 1 MB answered in 5 s, 1,200 replies of 4 MB, batches of 15 MB, 400 reads | No exit, all fulfilled. The 1,200 replies took 1,917 calls; leaders changed meanwhile, but the cause was not established |
| 256 MiB | 100 obligations of 1 MB, 100 replies of 4 MB, the batches and the reads | No exit, all fulfilled with 200 calls; 348 reads answered and 52 refused |

The guess for the failure during reads was that the read shares were too large. The heap dump showed over 100 MB in JRaft's pool of
`ByteBufferCollector`s instead, so the shares stayed.

## Not bounded by the heap

One processor state of up to 32 MiB, one result of up to 16 MiB and the parsed tree of one reply are each held whole. On a heap of 256 MiB, several at
once can still exhaust it. The limits on lanes and hosts are for each provider and processor.
