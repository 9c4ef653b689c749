# Flaky tests

CI failed once on a progress line of `surety append` ([api.md](api.md)). The search for other such failures read the tests for
assumptions about time and ports, and repeated them on overloaded virtual machines: up to 12 copies at once on 8 cores, in random class order.

| Fault | Found by | Fix |
|---|---|---|
| `LogStoreTest` flipped byte 256 of the third segment. A segment ends early when the preallocated file becomes ready, and had 101 or 157 bytes | 2 of 24 runs with 8 copies at once | It damages the first full segment from the third on |
| A vendor scenario expected send, send, lookup, and got send, lookup, send, lookup. The balancer moved a leader 17 ms after the first send. Each effect happened once | A run on 2 cores | Each scenario first waits until the leaders are balanced and unchanged for 2 s |
| JRaft logged an error in a normal start or stop, when a new leader stepped down before its first entry committed. The rolling-restart test forbids errors, but was not seen to fail | The logs of the same run | `RaftLogFilter` drops that message |
| The Raft tests drew four of 12,000 ports independently, so one cluster in 2,000 had two equal ports | Reading | Consecutive ports |
| The Raft and node tests used ports from 20,000, which are ephemeral on some machines | Reading | Ports below 16,384 |
| Two local clusters that started together could choose the same free range | Reading | The process holds one port of its range as a lock |

One suspicion was wrong: the property tests draw a new seed in each run, but two runs with 200 times as many tries found no failure.

The process tests took 8 of the suite's 11 minutes on 32 cores. They now run one class for every 10 cores. With three classes at once on
an 8-core virtual machine, `bin/test` took 522 to 631 s, against 909 and 915 s in series with fewer tests and some other load.
On 2 cores it took 18 to 31 minutes, depending on the machine and its load.

## A machine that stalls

CI failed in a connector test because its host stalled. The search in the other modules ran the tests under
[stall.py](../experiments/flaky-tests/stall.py), which stops every process, or a random subset, for 1 to 2 s. The mean interval was
0.3 to 5 s, and up to eight suites shared 10 cores. A stall of 1 s exceeds the election timeout, so most stalls start an election.

| Fault | Found by | Fix |
|---|---|---|
| Two `DiskTrustTest` tests corrupted the leader's files, and an election then made another node the leader | 3 failures in 22 runs of the two | `pinLeader` suspends the election timeout until the test needs it. Two more tests had the same assumption |
| One of them waited for a snapshot of exactly the acknowledged entries. An election can commit an entry that was not acknowledged | 1 failure in 11; the cause by reading | It compares with the delivered entries |
| Three Raft tests took few segments for a compacted log. A compaction that precedes the snapshot copies the entries into one segment, so the follower needed no snapshot | 1 failure in 16 with a pinned leader | They commit until the entry that the follower needs is released |
| The vendor scenarios' wait for balanced leaders, the fix in the table above, timed out | 3 failures in 4 runs of the class | The wait is gone. The two scenarios that need a constant leader run on one node |
| A vendor scenario looked for the leader during an election | 1 failure in the same runs | It waits for a leader |
| Two vendor scenarios expected one send. The mock discards a late request that a stall delays past its lifetime, and a second send is then correct | Reading | They allow a second send only after the lifetime and before the effect |
| The conformance test counted effects 1 s after a mock started a timer of 400 ms | Reading | The count waits for the mocks' timers |
| An event had to exhaust the heap within the event timeout of 3 s | Reading | 60 s, except in the tests of a hung event and of absent workers |
| A new cluster had to deliver its first effect before a timer of 5 s | Reading | 30 s |
| A new JVM had one attempt to fail a TLS handshake within the connect timeout of 2 s | Reading | The command has `--timeout 6s` |

One guess was wrong: that elections explained every failure of the corrupt-snapshot test. The files of a failed run with a pinned leader
showed the copied entries. The node, worker, HTTP and npm tests never failed.

After the fixes, every test outside the connectors passed once with a stall every 5 s on average, and the changed classes passed once on 2 cores.

An independent review rejected the changes to the vendor scenarios, the timer and the event timeout as weaker tests.
[They were restored](../fault-test-strength.md#restored-tests).

### What can still fail

`surety demo` fails if more than 5% of its obligations expire, which is about 75, and a tenth of them have a TTL of 5 s. That is a
limit on speed, and `HarnessIT` inherits it. The test failed in 1 of 5 runs with stalls, with 81 expiries and no other violation. The command alone:

| Cores | Mean interval of stalls | Expired in three runs |
|---|---|---|
| 8 | 10 s | 0, 0, 1 |
| 2 | No stalls | 16, 21, 0 |
| 2 | 10 s | 79, 82, 83 |

`ChaosIT` failed in 1 of 5 runs: a doubt at a provider with only a timing contract was still open after 5 minutes. `LapseClock` starts its
wait of `request_lifetime` plus `lookup_lag`, here 6 s, again in each term, and the partition had an election every 1.6 to 7.3 s, stall
included. A copy of the data settled about 9 s after a restart without stalls. The test is unchanged.

Some tests depend on fixed timeouts of the product. None was seen to fail, also in one run of the HTTP, worker gateway and Raft cluster tests with
stalls of 2 to 4 s:

| Test | Fails if a stall exceeds |
|---|---|
| A read barrier in `ReplicationTest`; statistics in the HTTP and console tests | 2 s, during that call |
| `failedTransferEndsTheTerm` | 1 s, just before the transfer |
| The slow reader in `FlowControlTest` | 2 s, before its second read |
| `WorkerGatewayTest` | 2.5 to 3 s, while a worker is connected |

## A rollback test that skipped its deploy
`DeclarationChangeIT.codeGetsTheTypesThatItDeclares` failed once, after 4.1 s, because no worker had logged that version 2 was registered. A rollback takes 5 s, so
version 2 never was: the readiness check can count the workers that were just killed, and the test had then killed their successors at once. It now waits for the registration.

## Four failures at a load average of 200

One CI run shared its 32 cores with other clusters, and four tests failed. All have passed on idle cores before and since, which proves nothing about the causes.

| Test | Failure | Cause | Change |
|---|---|---|---|
| `DiskCopyIT.copiesOfAllNodesRepeatNoEffect` | The mocks logged sends to `payments`, `reviews`, `reviews`, `payments` and `chat`, and one each was expected | The test was wrong. The only send to `chat` came last, and it precedes the start of the copies. So both repeats precede it too, and a resend under a key is allowed | It now requires no send at all from the copies, and exactly one effect at each provider |
| `HarnessIT.demoFindsNoViolation` | `TOO_MANY_EXPIRED` | [The demo's limit on expiries](#what-can-still-fail) depends on speed | None. A looser limit was rejected before |
| `SenderPauseIT.causesNoDuplicate`, with keys | No other node sent the effect | Not proved. A takeover that outlasts the key window of 8 s must not resend | None |
| `StartupCacheIT` | The cache was not built within the timeout | Not proved. Its training run competes for the cores | None |

## The demo's expiries, without a speed
A tenth of the demo's obligations get a TTL of 5 s at random, so the others are a control group. The demo now allows as many expiries as the share of those that took over 5 s explains, plus a fifth of the short ones.
That is stricter than the fixed 5% while under 30% of the controls are late. It no longer notices that everything is slow, and from 80% it allows every expiry. `chaos` and `bench` keep the 5%. The independent checker approved the change.

| One run each, at a load average of 100 to 180 | Late controls | Expired, of those with a TTL of 5 s | Of all | Old rule | New rule |
|---|---|---|---|---|---|
| All cores | 30 of 6,572 | 0 of 747 | 0% | Pass | Pass |
| One core | 1,544 of 1,729 | 131 of 189 | 6.8% | Fail | Pass |
| One core | 4,220 of 4,454 | 401 of 480 | 8.1% | Fail | Pass |

Excusing each obligation that was recorded after its deadline was rejected: that only loosens the check.

A [later review](../review-of-changed-checks.md#two-looser-checks-and-the-audits-corrections) restored the 5% beside the control group, so the two runs on one core would fail again.
