# Leads and weak checks after the fixes of 0.3.0

Model testers named these. None is reproduced on real processes unless it says so. The README lists the bugs that are.

## Leads

| Area | Suspicion |
|---|---|
| Replication | The scrub once found a divergent replica, after a hung disk, a snapshot install and power losses. That was on 0.2.0. [Twelve more runs and a search](bugs/scrub-found-a-divergent-replica.md) found no cause, and the harness was not ruled out |
| Restore | By reading: if a secret is replaced after a restore's repin, and a leader fails between the first attempt of restored work and its evidence, putting the confirmed secret back [releases it without a further repin](bugs/old-secret-of-one-of-many-accounts-charges-twice.md) |
| Restore | Withholding varies: 42 of 620, 279 of 407, 26 of 701 and 69 of 850 restored obligations ended as `outcome_unknown`, before the rules for shared keys and unfulfilled outcomes added more |
| Effects | By reading: a keyless job that is answered `queued` before feature version 2 is aborted at its lapse and ends as `declined`, because 0.2.0 cannot store that it got a 2xx. A pull request that 0.2.0 opened on the same branch at the time of a GitHub doubt keeps it open, because its marker has no branch |
| Audit and chaos | [The long runs](audit.md#runs-22-to-24-on-oversubscribed-cores) failed on oversubscribed cores. All three scenarios and the four chaos seeds then passed with a higher priority. A starved mock is the likely but unproved cause of 10 wrong effects and 12 floods. The audit's mocks cannot tell how long a request waited in the kernel |
| SDK and client | One run of 70 kB appends was 37% slower than on 0.2.0, on a busy machine |

## Checks that a second reader found looser than they should be

| Check | Gap |
|---|---|
| `RaceChecker` | It takes recovery counts and the mark of a stored timer from the product. Most billing steps do race, so only 1 of 60 seeds notices if all are withheld |

## Fixes that no tester has tried to break

- The repairs of the last testers' finds, which are the commits after `e9bac1ab`, unless the journal file says otherwise. They include the confirmation of tokens after a restore, the wait for a secret without a hash, and the parks of a `LATEST` processor from 0.1.0.
- Only read: discarded logs, the starvation rule, the token reloader, the fence for wrong clocks, the detection of a node that is cut from a provider, the deferral of doubts, full lane tables and the console.
- Not tried: reruns during the merge of a large commit, and more than 32 builds.
