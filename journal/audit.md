# The audit

The harness and its checker were written together with the system, so they can share its blind spots. `audit/` is a second recorder,
five providers and a checker, written from the documents by someone who wrote none of the system. It ran on separate machines, where a
power loss really drops unsynced writes.

## Setup

Three virtual machines of 4 cores, each with one node (12 partitions) and one worker (`--idle-timeout 20s`, so hosts are evicted all the
time). A fourth ran the recorder and the providers, and was never powered off. The load is 417 events/s, Zipf over 60,000 streams, through
`relay`, to random nodes. It continues through outages, so each outage ends in a backlog.

5% of appends are batches, 5% are abandoned after one request, 2% are repeated and 1% are repeated with other content. 20% of effects have
a TTL of 10 ms to 30 s, 1% are declined and 0.5% are invalid. 1% of provider calls are ambiguous. The contracts are: keys with lookup and
abort; keys with 202 and a lagging lookup; keys alone; a lagging lookup with an enforced deadline; and the same without one.

## Runs

| Run | Commit | Faults, all under load | Events | Violations |
|---|---|---|---|---|
| 1, TLS, 500 s | `457f7e1` | Power loss on all nodes 4 times (once during recovery, once with a node cut off; a fifth came after the load) and on one 3 times. 6 partitions: two-way, one-way, three-way, and between two nodes only. A paused machine, a paused worker, all workers killed. Clocks at -7 s and +7 s. A wiped disk, an old copy of a disk, a destroyed and replaced machine | 207,616 | 0, after one wrong check was replaced |
| 2, 440 s | `11a9c79` | 650 MB of filler events, so that catching up takes snapshots. A wiped disk, with two power losses during its catch-up. Power loss on all nodes 4 times, one of them with one replica lagging and another restored from an old copy. 2% packet loss with reordering. Disks at 150 operations/s. Clocks at -1 h and +1 h | 182,943 | 0, after an operator resolved 2 doubts and every clock was advanced an hour for 2 more |
| 3, TLS, 430 s | `615a03c` | 32 random faults, about 7 s apart: 8 power losses (3 on all nodes), 6 full disks, 5 pauses, 2 SIGTERMs, 5 partitions between nodes, 6 one-way cuts to or from the providers | 178,108 | 0, after an operator resolved 4 doubts |
| 4, TLS, 505 s | `48bcacd` | The faults of run 1, with all 5 power losses of all nodes under load, and 800 MB of filler, so that the wiped disk and the new machine were rebuilt from snapshots | 209,466 | 0, after the recorder resolved 3 doubts as the operator |

**Can these runs fail?** With the log's `fdatasync` removed, one power loss on all nodes lost committed entries: two nodes exited with
"A new entry has index 7, but partition-5 has applied 214" or the like, and the cluster did not come back. `audit/test/check.test.ts` feeds the checker
each kind of violation.

## Promises

The figures are those of run 4, on `48bcacd`, with all of its faults. Everything had settled 11 s after the load ended.

| Promise | Check | Operations | Result |
|---|---|---|---|
| 1. An acknowledged event is never lost | Each acknowledged id is at its acknowledged offset in the final read, with its data | 193,881 acknowledged appends, 19,239 of them after a retry | Held |
| Offsets have no gaps, a batch is atomic, a repeat gets the first offset, other content gets 409, and nothing unsent or refused is stored | `check-streams.ts` | The same, and 1,214 appends without an answer. No append was only refused, so that rule had no case | Held |
| One total order; appends and reads are linearizable | No operation sees a shorter stream than one that had ended before it started. Every record read equals the final one | 70,449 reads on random nodes; 34,223 streams read at the end | Held |
| A live tail resumes without a gap or a repeat | Consecutive offsets up to the stream's end, equal to the final read | 151,776 records on 8 tails, each reconnected at least every 10 s | Held |
| Every processor sees that order, and exactly one call commits | The obligations are exactly the events' effects, in order, numbered from the processor's state, which never goes back | 209,466 events; 8,613 state reads | Held |
| 2. Exactly one recorded outcome | One outcome each, none `outcome_unknown`; `failed` only after a refusal, `expired` only after the deadline | 220,010 obligations | Held. 3 needed an operator, as documented |
| 3. A fulfilled effect is observed once, any other never | The providers' log by key, with body and result, kept for 16 s after the last outcome | 210,262 fulfilled, 6,559 expired, 3,189 failed; 215,530 sends, 27,200 lookups, 62 aborts | Held |
| 4. Effects of a lane are in order | The provider's own sequence numbers | 210,262 effects | Held |
| 5. A stream without a leader never acknowledges and loses an append | As promise 1 | Every partition and power loss | Held |
| A recovery does not flood providers | At most 300 arrivals in any second, which is the limit plus the documented allowance for three paused nodes | 5 full restarts, each followed by a backlog | Held: at most 209 at a limit of 200/s (221 in run 3). The limit is on starts, and arrivals bunch |
| A full restart, and a wiped, old or replaced disk, need no operator | The usual command starts the node, and all become ready | 5, and one of each | Held. A full power loss stopped appends for about 10 s, without the start-up cache |

Not covered here: promise 5's 50,000 evictions and every other speed (`bench`), recovery without rescanning history, forced recovery,
corrupt files, membership changes, expiry of provider keys, timers, supersede and cancel, token scopes, and the vendor connectors, which
were only read.

## What the runs found

None gave a wrong answer. Three cases stall a lane for much longer than the documents led a reader to expect; the documents now say so.

- **A rejection after an unanswered call, at a provider with only keys.** Nothing can prove that the first request had no effect, so the
  lane stays blocked for `doubt_timeout`, 24 hours. In run 2, 146 obligations waited behind two of these. The protocol is right, and it
  needs a person: about one in 20,000 obligations of that provider here. The recorder now acts as that person, for this case only.
- **The same, but overdue before the rejection.** The first withdrawal keeps its cause, so R6 resends the rejected request every 5 s until
  the key window closes: 121 requests in 7 minutes in run 3. A rejection now replaces the cause `deadline`, which stops that.
- **A clock that is ahead, with `enforces_deadline`.** The not-after time comes from the node's clock, so an unanswered call stays in doubt
  for as long as the clock was ahead, also after the clock is corrected. Two obligations in run 2 would have waited an hour. Taking the
  not-after time from the provider's clock would remove this.

## What reading found

Read against the documents: the effect and evidence rules, the state machine, the reconciler, the dispatcher, the write-ahead log and its
recovery, the disk check, the message gate, snapshots, the RocksDB store, the router, the HTTP gateway and the vendor connectors. JRaft's
and the vendors' own sources were not compared line by line.

- A 429 could follow a stored append. Fixed; see `bugs/audit.md`.
- `docs/guarantees.md` said that only `key_retention` rests on wall clocks. The Slack lookup does too. Corrected.
- A node that answers under a known id with a new boot id counts as proof that the old process has stopped. That is false if an operator
  replaces a machine that is only suspended. A duplicate then needs a provider without keys or deadlines, and a suspension between the
  lease check and the write. Later reproduced in the simulation and fixed; see `sender-exit.md`.

## The audit's own mistakes

- The first attempt at run 1 was abandoned after a minute: a thousand TLS handshakes per node saturated the recorder. It now keeps 96
  requests in flight per node, and queues the rest.
- Run 1 reported one `early_expiry`. The TTL was 148 ms and the provider saw the abort 2 s after the send, but the node's clock had stepped
  back 7 s in between, so the outcome's time was before the deadline. The check now also accepts proof from the provider's clock. The
  change had a second reader, and the same history passes.
- The first checker treated every operator action as a violation, which is stricter than the guarantees for the first two cases above.
