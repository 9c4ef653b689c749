# The restore procedure, followed as written

A model tester that wrote none of the code ran recoveries without an archive on real processes, with [these scripts](experiments/restore-histories/scenarios.py).
The provider's log outlives every restore, and identifies work by its payload. The load is about 60 events a second to 24 streams, with TTLs, supersedes, timers, emitted events and chains of outcomes,
at providers with keys, with lookups, and with neither.

## What the manual promises

| Promise | Check |
|---|---|
| No old work is sent by itself, and a truthful operator repeats none | No payload takes effect twice in all histories together |
| Outcomes are true | Each `fulfilled` has an effect, and no final `expired` has one |
| Nothing vanishes | Each surviving request has an effect, has expired, is listed, or was dismissed |
| Step 6 ends, and its commands can be repeated | Nothing is withheld or denied after 8 rounds, and resubmits keep each lane's order |
| A reboot of most nodes pauses every provider, and other restarts pause none | No effect precedes the decision |
| A tail gets 409 after a lost record, and a restart removes nothing that an operator added | Statuses, and `providers export` |

## Finds
The rule itself held in every run. The faults were in the steps that end the withholding. Each was predicted by reading, and has a test in `RestoreDecisionTest`.

| Find | Evidence | Fix | Rejected |
|---|---|---|---|
| A resubmit needs a denial, and the denial reached processors as a final finding. One that follows the manual retries or compensates, and the original is sent too | 66 denials gave 66 withheld retries beside 66 copies. An operator who compares payloads after the copies are sent can catch a retry, but a refund is new to the provider | The note's kind is `denial`, which yields no `Finding`. A dismissal repeats it as a `resolution`. A denied open obligation ends as `outcome_unknown` first | Refusing the resubmit after a follow-up, as a rerun does: the retry is withheld too, so no copy would ever be sent |
| `resolve ID --fulfilled` makes the processor record the next step, which `resolve --all --expired` then denied unseen | With the fix, the bulk denial refused such steps in most runs, and the provider had many of them. The simulated operator avoided the case by reading the cluster's state | A bulk finding needs `--listed-at` | `--until`: an obligation of the backup is recorded early, and withheld only after its lookup |
| `confirm-timers --since` confirmed a timer that a late timer had set. It was due after the stop, and the lost history had fired it | 102 of 213 selected timers in `confirm_timers` | These are `rescheduled`, and need `--timer-name` | Dating a timer's event by its due time changes every processor's behaviour |
| Overdue or withdrawn work stayed denied for good, and a wrong denial could not be corrected | 50 remained in one run | `dismiss` and `resolve --fulfilled` accept it | |
| Two restores of one backup have one recovery count, so different findings had one id, and their follow-ups one key | The unit test | The id includes the obligation's key and the finding | |
| The manual, the status and the log advised `surety providers resume`, which is a usage error | | They name the provider | A resume of all would also end deliberate pauses |

## Runs
Each passed, on code with some or all of the fixes unless the row says otherwise. None ran after the last fix, which covers timers after a second restore.

| Scenario | Nodes |
|---|---|
| `restore_twice`, from copies of different ages | 3, 5 |
| `force_recovery` | 3 |
| `restore_release`: backups of 0.2.0 and 0.3.0, and a cluster that 0.3.0 restored before its upgrade | 3 |
| `interrupt_bulk_steps`: 6,000 obligations, another processor version, two commands at once, a killed node | 3 |
| `reboot_all` and `start_images`, with SIGKILL at six times in each start | 3 |
| `start_images`, `confirm_timers`, `retry_on_finding`, `resume_tails_and_change_files` | 1 |
| `restart_without_pause`, before the fixes: SIGKILL of all, single reboots, a new node, a drain | 3 |

Two imitations of an image failed, because the node detected a copy: files written in place, and a hard link to the marker, which the node empties. The link works once its bytes are written back.

The script was wrong twice: `Last-Event-ID: -1` rightly gets 200, and a removed provider stays listed. A processor that reads a note's JSON instead of `finding()`,
and ignores only `confirmation`, still retries after a denial. Its retry is withheld.

Reruns across a restore did not run on processes.

## Changed checks

| Check | Verdict |
|---|---|
| `Forgotten*Test`, `Credential*Test` | Compared by their names. They required sends or repins that the rule forbids, and each repeated effect that they named has a successor |
| `RestoreChecker`, `PromiseChecker` | Stricter on repeats: work is compared by tag for every processor, and copies count. Any `outcome_unknown` of old work is excused, so only unit tests require its lookup |
| `UntraceableLookupTest` | Lost only cases of feature version 1, at which no leader serves |
| The consensus simulation | Its test runs 1,500 seeds with stopped clocks, as before. `bin/search-seeds` had lost them, and has them again. A mutant guards seed 4075. Durability is suspended only in a run's last step |
| `DoubtProgressTest`, `ProcessorDeployIT` | Stricter |
