# The independent check of 0.4.0

A model tester that wrote none of the product listed the promises of the brief and the manual, recorded what clients and providers sent and received while
nodes failed under load, and checked the record with [the audit](../audit/README.md). All runs were on one machine with 32 cores, at a load average of 55 to 170.

## The promises

The names are those of the audit's checks. L is its `ledger` workload, and C its `lifecycle` workload.

| Promise | How it was checked |
|---|---|
| An acknowledged event is never lost, and a repeat stores nothing | L: each acknowledged offset, digest and refusal against the final stream (`lost_event`, `duplicate_event`, `partial_batch`). C: against the offset that the processor reported |
| One total order, which every processor sees | L: three processors' hashes of offsets against a model. C: an unbroken chain of counts and hashes in each stream (`wrong_state_in_call`) |
| Reads, tails and state reads are linearizable | Each includes all that any client had seen before it began (`stale_read`, `wrong_tail`, `stale_state`, `wrong_state`) |
| Exactly one call of a processor is committed | Each call has a nonce. A second one under the same key or step is `changed_bytes` or `request_under_two_keys` |
| Each obligation has exactly one outcome | `no_outcome`, `second_outcome`, and a cause in the providers' log for each failure and expiry |
| A fulfilled effect happens once, an expired or failed one never, an unknown one at most once | `false_outcome` and `duplicate_effect`, on twelve contracts. 3 to 6% of calls are dropped, late or otherwise ambiguous |
| Effects of a lane keep their order | `reordered_effect`, `sent_behind_head` |
| A restore from the archive repeats no effect, and loses only recent appends without one | C: every disk is lost twice, once after 4 s without the archive. The providers keep their log. Producers repeat only from a minute before the archive's end. Contracts with a lookup or an abort may have no `outcome_unknown` |
| A restore from a backup pauses the providers, and gives no false outcome | L with `--restore` (`provider_not_paused`, `effect_under_two_keys`) |
| A trim deletes only old, settled history, and a read of it fails | C: `early_trim`, `partial_read`, `unknown_outcome_trimmed`, `unfinished_trim` |
| A rebuild or rerun never runs on a trimmed history unnoticed | C: both meet kept, trimmed and newly created streams. The chain must continue, and only a trimmed stream may park as `history_trimmed` (`wrong_state_in_rerun`, `lost_rerun`) |
| An erased stream stays erased, and its bytes go | C: 410 and no effect afterwards, also after restores. Then a search for its random name in every node's files and every object of the directory or S3 archive. A name that was not erased must be found in both |
| A sent event arrives once and in order, with its source | C: `false_delivery`, `reordered_sent_event`, `wrong_source_stream`, also while its target is erased |
| A wait's answer is true | C: `settled_too_early`, and a state read after each |
| The outcome feed has each outcome once | L: in order, with filters. C: across trims and restores (`feed_gap`, `incomplete_feed`) |
| A canary at 0% or after `abort` commits nothing | C: `commit_at_zero_percent`, `commit_after_abort` |
| Five replicas survive two machines, and three zones survive one | The others must answer for every partition. One node returns with an empty disk and one with an old disk, and all other checks apply |
| The SDKs agree | C: successive versions of one processor change language over the same state, with rebuilds and migrations. Integers of 31 digits and long decimals must arrive unchanged. Each language's client appends in order, waits and tails |
| Each span has the documented parent | C: the kind, stream and event of each parent, and the span in each provider's request. In a run without faults, no parent may be missing except that of a worker's own span |
| A node-by-node upgrade from 0.3.0 under load | C starts on a5a306fe with a Java worker of that release, and has a node fault before each step. The other features follow on the same data |
| Timers, TTLs, supersedes, cancels, imports and operators' decisions | L, against a model of each |

## What it found

| Find | Result |
|---|---|
| An erasure showed `removed` while a directory archive still had its data, in the temporary file of an upload that a kill had interrupted. Such files were deleted only by a start a day later | Fixed in 435bb957 |
| While a rebuild was due but had not begun, a state read gave the whole old state with `next_offset` 0, and 412 for events that it included. A stream that is parked as `history_trimmed` stayed like that | Fixed in a0b9edf3. The first check saw it in 2 of 6 records. With 412 checked too, all 6 show it |
| A feed without `since` omits, without a 410, an outcome that had expired before its first page | Intended, so that such a feed can advance. The manual now says so |

No run lost an event, or repeated, dropped or reordered an effect.

## The runs

These are of da493a44, which has both fixes. None had a violation.

| Run | Seed | Acknowledged appends | Obligations | Node and worker faults | Erased streams | Events that a restore lost and a producer repeated | Spans |
|---|---|---|---|---|---|---|---|
| C, three SDKs, two restores | 4401 | 2,276 | 9,885 | 7, 11 | 46 | 100 | 45,317 |
| C, upgrade, three SDKs, two restores | 4402 | 2,709 | 10,277 | 10, 8 | 44 | 85 | 38,638 |
| C, six nodes, three zones, five replicas, TLS, SeaweedFS, three SDKs, two restores | 4403 | 2,172 | 8,968 | 4, 13 | 64 | 63 | 40,587 |
| L | 4404 | 2,867 | 5,715 | 9, 8 | | | |
| L, restore from a backup | 4405 | 2,150 | 4,439 | 9, 10 | | | |
| L, five replicas, TLS | 4406 | 2,419 | 4,974 | 10, 7 | | | |

For C, the obligations are those that reached a provider. `bin/test audit` also passed with both fixes, in 308 s, at a load average near 170. Its self-tests have 48 and 28 cases. Seeds 4208 (C) and 4305 (L) passed with many pauses and partitions, after the changes of settings got a deadline.

The earlier runs were of fe72a352, before the fixes. The violations in this table are those of the checker at the time.

| Run | Seed | Appends | Obligations | Result |
|---|---|---|---|---|
| L | 4101, 1, 4304 | 7,632 | 15,683 | Passed |
| L, backup | 4102, 4303 | 5,859 | 13,814 | One passed. One false `healthy_event_parked` |
| L, five replicas | 4302 | 2,519 | 4,686 | One false `accepted_and_resent` |
| C without node faults, and with them | 1, 4202 | 3,572 | 15,451 | Passed |
| C, upgrade | 4204 | 3,564 | 13,477 | The temporary file. Two doubts that my configuration kept open, and spans from before feature version 3 |
| C, five replicas, S3 | 4203 | 4,321 | 18,789 | The feed's gap, and one such doubt |
| C, only Python | 4206 | 4,510 | 19,652 | The state read |
| C, three restores | 4207 | 2,447 | 10,000 | The state read, the temporary file, and false reports about span ids |
| [The earlier recorders](experiments/recorders/README.md) of rollouts, waits, large states and deploys | 4103 to 4106 | | 16,591, 56,921, 10,647 and 1,770 effects | Passed |

## Where the checker was wrong

Each of these was decided from the record, and the same record was then checked again. The wrong doubt timeout needed new runs.

| It reported | Why that was false | The rule now |
|---|---|---|
| A park after a rollback's rebuild | It judged the park by another processor's `skip_rebuild` | Only that processor's decisions count. Two cases of the self-test cover both directions |
| A resend of an accepted obligation | The mock's 207 proves nothing, and a lagging lookup found nothing. A resend under the key is safe | It is allowed only after that 207, and only with `key_retention` |
| Open doubts | Under the policy `wait`, an overdue doubt lasts for `doubt_timeout`, which I had set to 20 minutes | That provider has 10 s |
| Wrong parents during the upgrade | Each was of an event from before feature version 3, where tracing is not promised | Those traces are skipped |
| Repeated span ids | An id derives from the stream and the offset, which a restore gives to another record | Ids are compared within a trace, and traces that continue across a restore are skipped |

My first restores lost only 0 to 2 events each, since the archive is a fraction of a second behind. The outage before a restore raised that to 63 to 185.

## One recorder

There were seven, and CI ran only the unit tests of one checker.

| Candidate | For | Against |
|---|---|---|
| The TypeScript audit | It can run against separate machines | It injects no faults. Its mocks break their contracts when starved: 1,258 violations in one run on busy cores |
| `history_load.py` and `history_check.py` | The most checks, eleven contracts, a self-test, and mocks that keep their contracts when starved | It needs whole streams, so no trim or erasure. It had none of the new features |
| Five scripts for single features | Short | Each has a mock and faults of its own, and stores no record to check again |

The second became the audit's `ledger` workload. `lifecycle` shares its cluster, faults and mocks, and replaces the final streams by reports to a provider.
The others are in [`experiments/recorders`](experiments/recorders/README.md), with what only they check.

## Not checked

- Promise 5, the time to resume, and every other speed. Rate limits and pauses of providers give only suspicions, because this machine was never idle. The recorder of limits was not run.
- A power loss, a full disk, separate machines, and any S3 server but SeaweedFS.
- `--restore-until`, `--test-copy`, `--history-lost`, a forced recovery, an interrupted restore, and an old cluster that still runs. `surety chaos` and the process tests cover these, but they are not independent.
- The vendors' and the `rest` connectors, resolved credentials, scoped tokens, the CLI and the console.
- Which streams a canary's share selects, and a rollback in TypeScript or Python.
- The SDKs' test kits, and their rules for unknown state fields.
- Whether SeaweedFS frees the bytes of a deleted object. The search reads the bucket's objects, and would miss a name that compression has changed.

## The last two passes

Both repeated the six runs above with new seeds, on the same product code.

| Commit | Seeds | Result |
|---|---|---|
| fdf742e1 | 7201 to 7206 | No violation |
| fba69fbd | 7301 to 7306 | **One `lost_rerun`, in seed 7303** (six nodes, five replicas, TLS, S3). No violation in the other five |

**It is not traced.** The rerun accepted offset 327 of a kept stream, whose first run had correctly recorded nothing. No request for that event ever reached the provider. At the end the stream had no open obligation and no failure, and its cursor was at its end.
The six other deferred events of the same page had their effects within 1.3 s. The request came 9 s after a restore had ended, 2 s after a canary at 70% was aborted, and 3 s into the loss of two disks. A later page got no connection, and a worker was killed 2 s after it began.
A rerun ends if another version takes over, so a late handover from the aborted canary may explain it, and the checker would then be too strict. A lost request would look the same. A seed does not repeat the timing of real processes.
