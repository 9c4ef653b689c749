# A second reading of the checks that 0.4.0 changed

Many checks went with the mechanisms that 0.4.0 replaces. A model that wrote none of those changes compared them with a5a306fe.

## Too wide, and now narrowed

| Checker | It accepted | It now requires |
|---|---|---|
| `PromiseChecker`, `RestoreChecker` | `outcome_unknown` for any work from before a restore | `fulfilled` if a lookup has found the effect, and otherwise `outcome_unknown`, unless an operator decides. The mutant `PROOF_OF_WITHHELD_WORK_IS_IGNORED` checks that |
| `RestoreChecker` | A lookup of any old work, and an abort of any that had settled | That the obligation is in the backup. No abort follows a withheld one that is unfulfilled |
| `PromiseChecker` | `declined` for any barred key after any restore, also from the archive | That the key was recorded before the restore |
| `FindingChecker` | One repeated resolution after any denial | That an operator has dismissed the obligation |

None of these hid a bug in `bin/simulate seeds 0 300`, or in the seeds of the billing, rerun and archive tests.

A wrong guess: the simulation would detect a cleanup call for withheld work. That mutant survived 5,000 seeds, since no simulated contract has `cleanup`.
`RestorePolicyTest` detects it, and is now its detector.

## Read, and justified

| Subject | Verdict |
|---|---|
| The deploy, rebuild, timer, field, billing, rerun, final and consensus checkers, and the explorer | Each exemption follows a documented rule. The deploy checker now requires the cause of a park at an undeclared type |
| `repro/history_check.py` | Two new excuses for a park follow the manual, and that for an undeclared type is narrower. A registration may lag by 30 s |
| The audit | A wrong effect counts as a mock's stall only for a key that the mock may have decided after `request_lifetime`. The exit status is then 3, not 0 |
| The harness's checker | Unchanged |
| 24 deleted mutants | Their rules are gone, or apply only to old log entries, whose digests `PinnedLogTest` pins |
| 34 tests with a changed assertion | Each follows a documented change, or is stricter. No test is disabled, and no `@ExpectedToFail` is new |
| `repro/regressions.txt` | It lost one script, about confirming a secret after a restore, which no longer exists |
| `docs/guarantees.md` | The five promises are unchanged. One case of `outcome_unknown` was added after seed 25692 showed it: a copy that keeps its key, with a cached error and a decline |

## Still loose

- The simulation does not require that withheld work gets its lookup. Only `RestorePolicyTest` and a count of fulfilled work do.
- `RebuildChecker` accepts every `event_failed`, so it would miss a needless failure for an unknown field. After a rebuild under feature version 2, it also accepts any `state_rebuilt`.
- After a restore from the archive, a key that the lost history barred ends as `declined`. The checker accepts that, and the manual does not mention it.
- The consensus simulation runs only this build. Its mixed clusters went with 0.2.0, and none has 0.3.0.

## Not reviewed

- Of the deleted tests and scripts, about 20 were read. The others were compared with their replacements by name.
- Changes to fixtures, to the helper methods of tests and to the simulated workloads, other than the provider, the clients and the restore's operator.
- `ReplayChecker`, `ArchiveModel`, and changes to tests that are new since a5a306fe, other than `FindingChecker`.

## The changes since fda05257

Another model, which wrote none of them, read these.

| Change | Verdict |
|---|---|
| `PromiseChecker`: a repeatable provider's `outcome_unknown` | Too wide: any rejection excused it, also that of the first request. It now needs a second attempt too, and `RepeatableTest` has the first request's decline |
| `ArchiveChecker`: reads of a repeatable call's result | Too wide, and it [hid a bug](repeatable-calls.md#a-result-that-a-restore-replaces). A restore may now lose no such outcome that a client has read |
| `PromiseChecker`: repeated effects | Justified. Only a repeatable contract may repeat, and a repeat after the lane's next effect is still a violation |
| `PromiseChecker`: `outcome_unknown` for a retried copy without keys | Justified. Its conditions are those of `RestorePolicy.discountDeclineOfCopy`. `docs/guarantees.md` lacked the case, and now has it |
| `PromiseChecker` ignores `traceparent` | Justified, since no simulated client sends one. It does so in every seed, so it would miss one that a node adds while tracing is off |
| `SimulatedRestoreOperator` denies one by one beside sent events | Justified: a selection could cover work that the operator has not compared. The other seeds still deny in bulk. No seed combines a bulk denial with sent events |
| `SimulatedProcessors`: the chain skips the courier's outcomes | Justified. It copies the provider, and its payload is no event for `surety.streams`. No seed has a follow-up to a sent event's outcome |
| `EntryCostTest` to `OverloadTest` | Stricter: exact counts of refused and stored appends, and a bound on their latency. The later refusal is the intended change |
| `AppendParserTest`, `EventApiTest` | Follow `docs/reference/http-api.md`. The value with a line break is now required to be dropped, and the limit is still tested one attribute above it |
| `ReplyBodyTest` | Stricter: the sizes follow the limit of 1 MiB, and are now at it and one byte above |
| `LeadershipTest` | Stricter: exactly four leaders, where it allowed three to five |
| The harness's checker takes a repeatable provider's `outcome_unknown` with a code for a decline | It still requires that the provider declined and never applied the key. It cannot tell whether an earlier request was unanswered, so only the simulation and `RepeatableTest` check that |
| `OperatorApiTest.keepsStreamNamesOutOfMetrics` ignores `surety_top_stream_` | Justified: `docs/guides/monitoring.md` names these series as the only ones with streams. Every other line is still checked |

## The changes since e2591484, and those left from before

A third model read these. It had written none of them.

| Change | Verdict |
|---|---|
| `StreamCheck`: sent events skip the check of effects | Too wide: any outcome passed, and only a sum of cents was compared. Each must now be fulfilled |
| `StreamCheck`: the example's derived events are skipped | Too wide: a repeated one passed unless it changed that sum. Their ids must now be unique, and the source must start with `surety.` |
| `StreamCheck`: obligations in the example's streams have no model | Too wide: that held for any processor. Now only for the example's own. `PlatformStreamCheckTest` has all three, and `chaos --providers platform --seed 4310` passes with 30,940 obligations |
| `OperatorCommandsIT`: the retention's usage errors | Looser: it no longer required the hint about `--yes`, and no other test did. It does again. The other expectations follow the CLI, or are stricter |
| `PromiseChecker`: a repeatable provider's `outcome_unknown` needs a second attempt | Still too wide, since a throttled first attempt leaves no doubt. An earlier attempt must now be open. 200 seeds from 22004300 pass |
| `ArchiveChecker`: reads of a repeatable call's result | Stricter |
| `SimulatedProvider`: a lookup that began under faults, or after a paused send began, counts as failed | Justified. In both cases the node may not have seen `pending` |
| `ObligationChecker`: `outcome_unknown` for a copy with a declined send | Justified. It needs another open attempt and a contract that cannot prove absence |
| `IndexChecker` and `ReplayChecker` without repeated work, and the split of `PromiseChecker` | Equivalent. The split lost no `require`, and compares `traceparent` more strictly |
| `RebuildChecker`: the takeover of a rebuild from feature version 2 | It now requires the park that it refused |
| The simulation's hour for settling, extended while keyless jobs begin | Nearly as strict. Stuck work still fails. Other work that settles between the hour and the last job's end passed, until [the next review](#two-looser-checks-and-the-audits-corrections) |
| The zone-loss benchmark's 15 minutes for settling | Too wide, since it held for every provider. It kept 5 minutes, with a `max_sender_pause` of 30 s |
| The demo's expiries, judged by a control group | Stricter about needless expiries. It missed a general stall, and could not fail once 80% of the controls were late, until [the next review](#two-looser-checks-and-the-audits-corrections) |
| The Slack thread's and GitHub comments' lookups skip to the send | The test is as strict. Without a timed send they now rest on `max_clock_skew`, as the other lookups of these vendors do |
| The rewritten `docs/guarantees.md` | The five promises are unchanged. It had lost two limits, about `max_sender_pause` with keys and a container's first process, and has them again |

[The independent check](final-check.md#where-the-checker-was-wrong) lists the changes to its own checker.

## Two looser checks, and the audit's corrections

A fourth model read these. It had written none of them. No other model has read its own changes, which only add requirements.

| Change | Verdict |
|---|---|
| The demo's expiries (da4f4a7a) | Looser. Late controls cannot tell a slow machine from a stalled cluster, and the run records nothing else that could. The limit is now the lower of the fixed 5% and that of the control group. So a starved machine fails the demo again, as it does with 0.3.0 |
| The simulation's hour (3f2e1fc0) | Looser: one keyless job in any lane excused all work. `SettleChecker` now exempts only a lane that has a current job, and whose jobs' retentions add up to the whole wait. All other work must settle within the hour, and what the lane's outcomes cause has a minute |
| Audit: a park is judged by its own processor's decisions | As strict as the promise. Another processor's decision neither excuses a park nor ends its cause, and the self-test has both |
| Audit: a resend after the mock's 207 | As strict as the promise. It needs `key_retention`, a real `pending` still forbids a resend, and `duplicate_effect` still applies |
| Audit: `doubt_timeout` of 10 s for `keyed_wait` | The setting is justified, but every `outcome_unknown` of that provider was excused. One before both its TTL and that timeout is now `early_unknown` |
| Audit: traces from before feature version 3 are skipped | Justified. Only an event that was created before the cluster reported that version is exempt |
| Audit: traces that continue across a restore are skipped | Too wide, since an id is ambiguous only between two histories. The nodes' spans that arrive after the restore are now checked. Earlier spans and the workers' spans of such a trace are still skipped |
| Audit: an erasure is compared with effects, not sends (d0bda6a5) | Too wide: any send without an effect passed. A first send after the erasure is now `send_after_erasure`, unless an abort had barred its key or its enforced deadline had passed |
| Audit: 409 for a rerun (d0bda6a5) | Justified. The reply must now name `recovery confirm`, where any 409 within a minute of a restore passed |

Seed 800002823 and 300 seeds from 800000000 pass. So do the audit's `ledger` with seed 4502, its `lifecycle` with 4501 and 4504, and both self-tests.
`lifecycle` with seed 4503 failed the unchanged check `erased_bytes`: an erasure was `complete` while one node's active WAL file still had the stream's name and events.
That node was paused during the erasure, and all nodes were killed 3 s later. This review did not find the cause.
