# Which reproduction scripts stay

`repro/` had about 280 scripts, and CI ran 7. The rule: a script stays only if CI runs it, and goes only if a test covers its bug or its mechanism is gone.
**Commit `a0b9edf3` has every script** that the journal names under `repro/`, with its support code. The experiments that import from `repro/` run at that commit.

[A script](experiments/match_repro_tests.py) looked up the tests that each bug's file names. It shows that a test exists, and not that it fails without the fix.

| Scripts that CI did not run | Count | Result |
|---|---|---|
| Every named test method exists | 223 | Deleted. For four, the file says that only the script covers a part: three stay, and one got a test |
| Only a test class is named, and exists | 21 | Deleted, after reading each |
| A named test is gone | 19 | See below |
| No Java test is named | 12 | See below |

| Scripts | Why they could go |
|---|---|
| Long JSON keys; text in brackets; a missed recovery; the test kit; a newer worker's crash | The test exists, or has another name: `keepsNoKeyBeyond32KibOfParsedDocuments`, `takesTextInBracketsForAWholeResult`, `AdoptionCheckTest`, `KitFidelityTest`, `RolledBackTypeTest` |
| Hung and slow secrets of idle accounts (2); a keyless abort; an old backup with a stopped member | The recorder of secrets and the old restore rules are gone. The other named tests remain |
| The lane table and the deadline queue (4) | The [index of lane heads](lane-index.md) replaced them, and `LaneCacheTest` has the table's cases |
| Crash isolation and byte credit (4) | The [smaller protocol](worker-protocol.md) replaced them. `workers__faulty_events_among_innocent_ones` now runs in CI |
| An unrecognized state in a 200 | Success is [declared](declared-success.md) |
| Two console bugs; a pending job without a lookup (2) | `console.test.ts` and `PendingWithoutLookupTest` |
| A rolling update with new addresses | It asserts a time. `AddressCacheTest` now covers the part that only it did |
| Trials of outages, of two deploys and of an unavailable target (4) | They show no bug. Their results are in the journal |

21 of the doubtful scripts ran once more, at a load average of 90 to 140, and 20 passed. The unrecognized state failed, as it must: the script's provider now declares every 200 a success.
The scripts whose tests exist were not run again.

Eight scripts joined CI: the trace state of an emitted event, an expired id, a drain of 12 s, a worker from the specification, faulty events among innocent ones, a pending reply to an abort, a late bulk cancel and readers of escaped pages.
The 15 scripts and one more took 220 s with three jobs, at a load average of 115 to 180, and all passed.
