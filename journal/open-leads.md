# Leads and weak checks

Model testers named these. None is reproduced on real processes unless it says so. [Known issues](../README.md#known-issues) lists the bugs that are.

## Leads after the fixes of 0.3.0

| Area | Suspicion |
|---|---|
| Replication | RocksJava has no constant for the errors of a flush without a WAL, so the listener that vetoes automatic recovery throws before it runs, and prints a stack trace on a full disk. The stores still stop and reopen |
| Effects | By reading: a pull request that 0.2.0 opened on the same branch at the time of a GitHub doubt keeps it open, because its marker has no branch |
| Audit and chaos | [The long runs](audit.md#runs-22-to-24-on-oversubscribed-cores) failed on oversubscribed cores. All three scenarios and the four chaos seeds then passed with a higher priority. A starved mock is the likely but unproved cause of 10 wrong effects and 12 floods. The audit's mocks cannot tell how long a request waited in the kernel |
| Repin | `providers repin` moves every outdated doubt of an account, also those that began under a secret of another account. A [restore](withheld-work.md) no longer calls for it |
| Archive | The metadata's rules for it are in no simulation. Aborts do not wait for the check of old images |
| Workers | By reading: parked streams beyond a leader's budget are not retried while those within it keep failing. Beside a worker of 0.3.0, `auto_retry` is true although the retries wait |
| Admission | A deploy on cores so starved that appends wait over 5 s, or leaders change, [still refuses some](overload.md#deploys) |
| Permits | In one of seven rounds of SIGSTOP, at a load average near 60, `limits__declared_limits_hold_under_faults.py` saw 107 and 64 arrivals in 0.9 s, at limits of 100/s and 60/s. Both providers share one mock, whose stall is the likely but unproved cause |
| Chaos | Seed 55930762 failed once, because its processes exited on SIGHUP. It was not repeated |
| Restore | One run of 0.3.0 logged a `RejectedExecutionException` |
| Effects | Two waits of an idle lane, of 10 s as `throttled` and of 15 s during faults, are not traced. |
| Upgrade | A rerun before feature version 2 leaves the replaced outcome in the state until the next rebuild, as 0.2.0 does. That explains all 228 `wrong_state_in_call` of the mixed runs. A mixed run of vendor chaos reported 493 `CHANGED_REQUEST`, and only its samples were traced, to Stripe's changed confirmation body |
| Disks | Full disks were simulated by refusing writes, so the last testers did not exercise the release of the reserve |
| SDK and client | One run of 70 kB appends was 37% slower than on 0.2.0, on a busy machine |

## Checks that a second reader found looser than they should be

| Check | Gap |
|---|---|
| `RebuildChecker` | It accepts any `event_failed`, and any `state_rebuilt` after a rebuild at feature version 2. [The review](review-of-changed-checks.md) has more |
| `history_check.py` | It wrongly objects to the park after a rolled-back rebuild and to `declined` after a keyless abort, and suspects events that an operator skipped |

## Fixes that no tester has tried to break

- The repairs of the last testers' finds, which are the commits after `90bdd651`, had only one short test. They concern the order of builds, the watch of a pending job, the conformance suite, the JSON binding, a resubmit after the upgrade, and the undone repin.
- Only read: discarded logs, the starvation rule, the token reloader, the fence for wrong clocks, the detection of a node that is cut from a provider, the deferral of doubts, full lane tables and the console.
- Not tried: reruns during the merge of a large commit, and more than 32 builds.

## Leads after the fixes of 0.5.0

The authors of the fixes named these from reading. None is reproduced. [The trials](trials-of-0-5-0/README.md) list further ones.

| Area | Suspicion |
|---|---|
| `rest` replies | An earlier decline still counts behind a queue that outlasts the wait. An earlier `success` state fulfils an acknowledged send. A proxy's plain-text 200 fulfils |
| `rest` repins | A changed constant header that contains a payload value refuses a repin. A single waiting group is moved however old it is |
| Tokens in replies | For a doubt of 0.4.0, a reply's `code` and handle are stored unchecked, as are the replies to cleanups and to attempts that a restore has lost |
| Reruns | A discarded timer stays restorable if only a later event's rerun takes over its work. A rebuild that adds to a list of more than about 4,000 elements parks the next build |
| The scheduler | Nothing bounds the heap of failing scopes, or of the permit issuer. About 131,072 long `Retry-After` pauses stop their provider on the minimum heap |
| Restores | Sent events that were fulfilled before feature version 4 are not checked. A damaged base manifest prevents an exact restore |
- Until `recovery confirm-deploys`, a stream that is not trimmed reports `trim_blocker: processor`, although no processor is behind. Only `cluster status` names the step. The audit `lifecycle` showed it.

## Leads after the speed work of 0.5.0

A second reader (a model) named these from reading. Only the last one was measured, in virtual time.

| Area | Suspicion |
|---|---|
| Erasure | `ChangeQueue` keeps a leader's changes for up to 5 minutes after a replica has stopped or was removed, on the heap and in an unlinked file. No purge waits for that, so they can outlast a finished erasure |
| Metadata | Fetches run one at a time. A peer that stops between its gossip and the fetch delays every other fetch by 5 s or more, and with it a node's start and `RebuildCheck`. A failed fetch counts as a reply without metadata, as a failed gossip always has |
| Simulation | No simulated worker link accepts encoded states, and no seed is known to store entries beside the head or to use the long upload lease. Directed tests cover those |
| Admission | At 5% to 12% over its capacity, a partition lets an append wait up to 2.5 s, while the manual speaks of a second of appends. At 60% over, the longest wait is 1.2 s. The code before the speed work does the same |
| Added types | An `EARLIEST` processor that was registered before feature version 4 and never had a worker may omit its earlier history for a type that is added after the upgrade |
| Reruns | A rerun that ends between two events, by an interrupted request, another version or a skip, releases an outcome that a receiver may then retry |
