# The cost of the simulation, and the long runs of 0.4.0

The release needs 100,000 seeds of the first range and of the archive range. Batches of 250 seeds on fresh JVMs had cost 1.5 and 5 CPU seconds a seed, which is 180 core-hours. About 30 were available.
All figures here are from a machine with 32 virtual cores (Xeon, 2.3 GHz) at a load average of 60 to 180, with the simulation at the lowest priority. They are CPU times, and each was measured once.

## Where the time went

**Most of it was the JIT compiler and the cold code before it.** A JVM needs about two CPU minutes to warm up. The unchanged code in one long-lived JVM took 0.17 s a seed in the first range, and 1.1 s in the archive range.
I had expected a few hot spots in the checkers. JFR, after a minute of warm-up, showed one, and otherwise a flat profile:

| Share of the samples | First range | Archive range |
|---|---|---|
| The cold replay of each entry (`ReplayChecker.addEntry`) | 25% | 23% |
| of which the constructor of its state machine | 11% | 10% |
| `IndexChecker` | 5% | 21% |
| The replay of the whole log after each restore | under 2% | 3% |
| The timeline's queue | 6% | 3% |
| The partitions' own turns (`Partition.runPending`) | 22% | 21% |

| Option | Result |
|---|---|
| **One JVM for a whole range** | From 1.5 to 0.17 s, and from 5 to 1.1 s |
| **`IndexChecker` keeps a parsed copy of four tables**, fed by the changes of the cold replay | It still compares every entry after every commit. Before, it scanned and parsed every open obligation each time, and archive seeds have hundreds |
| **The reference store keeps a chain of versions for each key** | A read is a hash lookup, an unchanged value is not stored again, and a restore reverts instead of replaying |
| **Tasks compare themselves**, without a chain of comparators | Small |
| Check the indexes only for the changed keys | Not built. It needs its own argument for what a change can affect |
| Reuse the replay's state machine or its parsed header | Rejected: starting cold is the check |

The three changes of code together took the same seeds from 166 to 136 ms (seeds 3,416 to 6,831) and from 1,106 to 689 and 722 ms (two runs of seeds 800,000,500 to 800,001,000), in the time of the seeds' own threads.
They were not measured one by one; the profile's shares are the best guide. The collector and the compiler added about 30% to that with a young generation of 1.3 GB, and about 5% with 15 GB. `bin/simulate` already allows 60% of the memory.

## Showing that no seed changed

The step count and all statistics are equal before and after for 6,832 seeds of the first range and 1,000 of the archive range.
The hash of the final stores differed in a fifth of the first seeds, which looked like a bug of mine. It was a line number: a processor's failure is stored with its stack trace, which includes the simulation's frames.
With `-XX:-StackTraceInThrowable`, the hashes are equal too, in all 160 seeds of five ranges that were compared.

## What the runs found

| Seed | Report | Cause | Change |
|---|---|---|---|
| 7307 | Effect after `declined` | **The product.** See below | A send's decline closes only its own attempt of a copy |
| 800000162 | Unjustified abort | The checker took a lookup as answered, because its reply came after the faults. It had begun under faults and had timed out | Only a call that began after the faults counts as answered |
| 19080 | Unjustified abort | The checker forgot a failed lookup when a paused node wrote a send that it had begun earlier | Only a send that began after the lookup replaces it |
| 800002823 | Work never settled | The checker's hour was too short for one lane with eleven keyless jobs. Each waits 343 s before an abort may report its end | After the hour, only a lane whose jobs need that long may have work |
| 975200019 | Needless park | Feature version 2 requested a rerun, the upgrade and a rollback followed, and a retry reproduced the state. That request records no build, so the product drops the comparison on purpose, and asks the operator | The model has that rule, and requires the park |
| 800028930 | Output for a past event | **The product.** A deploy that only declared `REBUILD` was no handover, so the rebuild ended before events that the running code had passed. A version that took the rebuild over and added their type processed them | Such a deploy moves the cursor, as any handover does |
| 76317 | Event is lost | **My first version of that fix.** Its handover hid the one for a version that the partition had missed. 4,207 seeds with deploys had passed; the 76,318th of the first range did not | The missed version is checked first |
| 800026513 | Needless `outcome_unknown` | **The product.** With a full lane cache, the retention scanner skipped accepted jobs, so the provider forgot one before its next poll | It scans them too |
| 800027097 | Needless `outcome_unknown` | **The product.** A lane that the scanner had loaded could be evicted before its call | It stays until it has been reconciled. A unit test that I wrote for this passed without the fix, so the seed and a mutant cover it |

### A replayed decline of a lost request

The copy of a withheld obligation keeps its key. In seed 7307 the lost history's request had been declined 39 s earlier, at a provider that keeps keys for 40 s. The copy's second attempt was delayed in the network. Its fourth got the old decline, and settled it.
Then the key expired, the second attempt arrived, and the work took effect. For any other obligation, half of the retention outlasts every request. A copy's key is older than its key window.

| Option | Verdict |
|---|---|
| Believe the decline while the original's key window would be open | It needs a bound on the time of a request that the lost history made, through any number of restores. That is an inference |
| Give the copy a new key | A wrong denial would then repeat the effect |
| **The decline closes only its own attempt** | Chosen. The rule exists for repeatable providers. A copy with one attempt is still `declined` at once. With another open attempt it needs an abort or a proof of absence, and is otherwise `outcome_unknown` |

The exploration had missed it, because its provider knew of no lost request. It now replays such a decline, and explores copies under every contract with keys. Without the fix, it finds the bug.

## The runs

The seeds ran through `SimulatedCluster.runSeed` from a small driver that logs each seed and resumes, on frozen classes. Each violation is in the table above.

| Run | Commit | Size | Violations |
|---|---|---|---|
| `consensus 0 100000` | `fe72a352`, and again `da493a44` | 100,000 seeds each | 0 |
| `explore 2 2` | `fe72a352` | 53 explorations, 201.6M states | 0 |
| `explore 2 2`, with a lost decline | `da493a44` | 61 explorations, 207.2M states | 0 |
| First range | Before `df0626f2` | About 30,000 seeds from 0 | 7307, 19080 |
| First range | `e1843123` (30,000 to 83,606) and `da493a44` (the rest) | All 100,000 seeds | 0 |
| First range | The product of `6cb53538` | 80,553 seeds | 76317 |
| First range | `6fa6b950`, which has every fix | All 100,000 seeds | 0 |
| Archive range, continued | `6fa6b950` | About 3,300 further seeds | **800033027, which is open** |
| Archive range | `e1843123` (11,949), `da493a44` (15,626) and the product of `6cb53538` (3,746) | **31,183 different seeds of the 100,000** | 800002823, 800026513, 800027097, 800028930. Before these, 800000162 |
| 60 combinations of a range and an offset | `e1843123` | 2,536 seeds | 975200019 |
| Seeds with deploys in six ranges | The product of `e455b250` | 4,207 seeds | 0 |
| The module's tests | `e1843123` | 423 tests, of which 278 are mutants | All pass, in 2.6 CPU hours |
| `bin/test-upgrades` | `fe72a352` at a load average near 100, and the product of `6cb53538` at about 45 | 4 cases each | 0. The missed deadline of an earlier run did not recur, and its cause is unknown |

**The archive range is not finished.** It needs about 20 core-hours, and the simulation had 8 to 10 cores for most of the time. Five of its first 31,000 seeds failed, three of them for bugs of the product, so the other 69,000 probably hold more.

## Two loose spots

- An acknowledged event may now differ by a `traceparent` only in the seeds whose nodes trace.
- The seeds from offset 71,000,000 deny in bulk beside sent events, with `listed_at`, which no seed had used. In 40 seeds, 4,494 denials were accepted, and 41,203 items were refused as `not_listed`.
  Writing that operator showed that the manual took `--listed-at` from the operator's own clock. If that is ahead, the denial covers work that nobody has compared. The manual now takes it from the cluster.

Seed 800033027 has the symptom of 800027097, so that fix is incomplete: with a cache of 8 lanes, a keyless job was aborted 489 s after its send, past a retention of 400 s.

**The cause**, from a trace of the seed on `2db8089e`: `Lane.isEvictable` protects a lane that `RetentionScanner` has loaded only while it is marked, and not while its call then waits for a permit.

| Time after the send | What happened |
|---|---|
| 309 s | The scanner loaded the job's lane and seven others of its provider, which filled the cache. The abort had to wait for a permit |
| 100 ms later | That provider now had the largest share, so `LaneLoader` replaced the lane by one that had no call due. The eviction cancelled the permit request |
| 322, 335 and 348 s | The next three passes of the scanner loaded the lane, and each time it was evicted after 100 ms, still without a permit |
| From 350 s | The rest of the retention is the margin for clock steps, so the scanner skipped the job |
| 489 s | The ordinary rotation of the cache loaded the lane. Its abort proved nothing |

The seed passes on `da493a44` and since the fixes of 0.5.0, but the cause remains. `LaneCacheTest.abortsUncachedJobsThatWaitForPermitsWithinTheRetention` shows it, and is expected to fail: 6 of 30 jobs end as `outcome_unknown`, although there are 75 permits for their 30 aborts. Its control with a large cache passes.
A first version with 20 jobs and one other provider passed, because each pass of the scanner still aborts the jobs that fit in their provider's share.

In an experiment, the test passed when `isEvictable` also protected such a lane while `permitWait != null`. That change is not in the product. Nothing clears `isRetentionEnding`, so by the code the lanes of a paused provider could then occupy the whole cache.
