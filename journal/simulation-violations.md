# The simulation's violations under the new deploy and restore rules

## The problem
The first ranges of seeds after the deploy rules and [withheld work](withheld-work.md) left six violations without a cause. Four no longer failed,
but any change can shift a seed's random draws. So for each of those, one candidate fix at a time was reverted, until the seed failed again.

| Seed | Violation | Cause | What was wrong |
|---|---|---|---|
| 597, 1000000698 | Needless park | A higher version connected before its registration arrived | The product. Fails again without `272c55bc` |
| 900000147 | Lost event | A partition missed a version and its rollback, and the event was appended without a worker | The product. Fails again without `a343fea3` |
| 1000000117 | Two runs of one event have effects | The simulated operator denied an obligation although another run of its event had an effect | The operator's procedure. Fails again without `hasEffectOfOtherRun` |
| 900001113 | Unjustified `declined` | A key window opened again while clocks disagreed | The checker |
| 25692 | Unjustified `outcome_unknown` | A copy with a cached error cannot tell whose decline a lookup finds | The checker, and the manual omitted the case |
| 1000000277, found later | Untrue note | A denied obligation stayed listed after a rerun had replaced it. Its dismissal then recorded a final "no effect" for work that the rerun had done | The product. A rerun now unlists it, as a resubmit does |

## A key window that opens again
Two attempts had provably no effect, so the third opened the window again. The clocks then disagreed by 16.3 s, which the guarantees count against the window.
That dated the third attempt 8 s before the first, and the 20 s window closed after 3.7 s. The checker measured from the first attempt only.
It now measures from the earliest date of any attempt that began a doubt. Other resends still do not count.

## A copy with a cached error and a decline
The copy of a withheld obligation keeps its key. Each of its 342 sends got a cached error, and each lookup found a decline. That counts as `absent`,
because it can be the decline of a lost request whose key has expired, while the copy's request is on its way. The contract had no abort and no `request_lifetime`, so nothing else could end the doubt.

| Option | Result, by reading |
|---|---|
| Believe the decline | A wrong `failed` if the copy's request then takes effect. `declineOfALostRequestDoesNotSettleTheCopy` has that case |
| Believe it once `key_retention` has passed | A step forward of the wall clocks would give the same wrong outcome. Today it only costs time or order |
| Look up the key before the copy's first send | Needs a stored flag, costs each copy a call, and still misses a lost decline within `lookup_lag` |
| **Keep `outcome_unknown`, and document it** | Never wrong. It needs a restore, a cached error and a decline |

The checker accepts it only for a copy with a kept key, under `caches_errors`, after a lookup's decline, if the provider never acknowledged a send and the contract can neither abort nor prove absence.
The six mutants that rely on `unjustified outcome` are still detected.

## Seed 551: a checker that demanded the impossible
A keyless job was pending, and its sender's clock was 45 s behind. To the next leader the send was 57 s old, against a `lookup_retention` of 20 s, so `aborted` proved nothing and the outcome was `outcome_unknown`.
The checker forbade that outcome for every long job, although it allowed the abort. It now allows it after an abort that only the clocks' error puts past the retention.

## After the rewrite of the dispatcher and the lane cache
Fresh seeds found four defects of the product. Each was traced on the commit that had it, and has a direct test that fails without its fix.

| Seeds | Violation | Cause | Fix |
|---|---|---|---|
| 800008165, 800009795 and six more of 2,000 on `d63f0402` | Unjustified `outcome_unknown` | A doubt was outside the full lane cache when its abort became due | `RetentionScanner` |
| 20244, 2001387, 800008044, 800009277 | New event is background work | A host was classified when it was queued. A mark corrected only a ready host, not a deferred or waiting one, and a handover adds events without a mark | Marks promote every queued host, and the scheduler checks again before its turn |
| 2001850 | Work never settled | A new leader retried a parked event on the worker whose weight follows a random number. The healthy worker's weight was 8 millionths of the range below the broken one's, so 3,478 short terms all chose the broken one | It draws a worker, not a number |
| 800008629 | Needless park | A retry gave an unfinished rebuild to another build, and dropped the comparison with the old state. The first build then restarted it and reproduced that state | The comparison stays until another build really begins |

### Doubts outside the cache
All eight seeds have a cache of 4 to 8 lanes. A keyless job that the provider has acknowledged may be aborted only in the last eighth of the usable retention, and until then its lane only waits.
In seed 800009795 the lane was evicted after 352 s and loaded again at 514 s, and its abort was due from 358 s to 408 s. In seed 800008165 each term lasted a second, so no cached lane ever reached the 60 s after which it can be replaced.
Production needs more doubts than a partition caches, at least 8,192 with the default memory. The outcome was never wrong, but could have been proved.

| Option | Result |
|---|---|
| Replace waiting doubts sooner | By reading: no help in short terms, and each load costs a timer and a write |
| Keep a timer for each evicted doubt | By reading: unbounded memory, and a new leader has none |
| **While the cache refuses lanes, scan the started heads, and load those whose retention is ending** | The eight seeds pass. A pass reads two more keys for each uncached head, 128 heads at a time |

Six more seeds failed in these ways on `94647d01`, and pass there with the fixes. With the fixes, 700 archive, 150 billing and 20,000 consensus seeds had no violation, and 250 rerun seeds had the next one.

## Seed 1000100087: a denial that races with a rerun's copy
The violation is `untrue note`, on `f179b70c`'s changes applied to a slightly earlier tree. An obligation expired without an attempt, and so did that of the rerun that replaced it. After a restore the operator denied both, and resubmitted the second.
The copy was fulfilled 80 ms before the denial of the first was committed. That denial was true when the operator sent it. The work took effect once.

| Option | Result |
|---|---|
| The checker judges a denial by when it was sent | By reading: the stream would keep a note that the provider has this work under no key, behind the outcome that disproves it |
| Refuse every denial of a replaced obligation | By reading: a second rerun needs it, and so does one whose predecessor recorded no obligation |
| **Refuse it while the rerun's work is known to be fulfilled, or is new work without a proof of absence** | The seed passes with the checker unchanged. An open copy counts, because its effect precedes its outcome |

A resubmitted obligation needed no such rule: it requires no denial, and accepts none once its absence is known.

## An unknown outcome for a retried copy
Seed 951000002 at `ea18c5e1e` reported an `unjustified outcome`. A resubmitted copy at a provider without keys was accepted on its second attempt and then declined, and ended as `outcome_unknown`.
That is [the known price](explored-leader-rules.md) of a rule which prevents a false `declined`, and the manual states it. The checker did not know the rule. It now accepts `outcome_unknown` if all five hold: no keys, a copy, a second attempt, an acceptance, and a lookup that reported a decline.

## Seed 76317: an abort just after an enforced deadline
At `8cd0b591` the seed reported an `unjustified outcome`, and it passed at `5cb768f6`. The provider had `abort`, `enforces_deadline` and a `request_lifetime` of 2 s, and all clocks were exact.
The second attempt left its sender 1,855 ms after it had started, and was lost. The leader aborted it 56 ms after its not-after time, so `declined` was true: there was no effect, and the provider would have refused the request.

`78636f69` had [allowed that abort](bugs/enforced-deadline-without-lookup-waits.md) on purpose. The checker still counted `request_lifetime` from the write, which was 201 ms before the abort.
`2087a849` removed the cause. Each of its two halves was applied alone to `8cd0b591`:

| Change | Result of the seed |
|---|---|
| The checker counts a request as lapsed once the true time is past its enforced deadline | Passes, with the same calls at the same times for this obligation, so the schedule had not shifted |
| The leader waits on its monotonic clock | Passes, but with another schedule, which proves nothing |

The second half had no directed test. `UnconfirmedAcceptanceTest.wallClockStepDoesNotAbortACallBeforeItsDeadline` now fails if the wall clock decides again.

## Two lost events in fresh seeds
Both were an `event is lost by a commit`, and bugs of the rule for added types, which no release has. After both fixes, seeds 434000 to 434799 had no violation on `473b4ef2`.

| Seed | Among | Cause | Evidence |
|---|---|---|---|
| 431001 | 700 seeds on `12ff3f72` | [Two deploys in one absence](bugs/second-deploy-in-an-absence-drops-waiting-events.md) | With the fix, the stream has the same commands up to the failing commit, which now includes the event |
| 432855 | 1,200 seeds with that fix | [A type dropped before the upgrade](bugs/upgrade-omits-a-waiting-event-of-a-dropped-type.md) | It also fails on `12ff3f72`. With only `b2bb445c` added, the commit includes the event |
