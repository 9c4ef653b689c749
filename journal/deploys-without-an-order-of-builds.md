# Deploys without an order of builds

## The problem

Release 0.3.0 asked "which build is newer?" wherever it needed "does this code know this field, timer or state?". Each partition numbered
builds from workers' connections, their clocks and a list of eight in the metadata group. Four known issues of rank 1 were ways to get that
order wrong, and `bin/simulate seeds 0 100000` had 32 violations. Four attempts to repair it were undone.

A perfect order would not have been enough. Model testers got wrong charges with one:

| Input | Result |
|---|---|
| Version 1 sets the timer `charge`, version 2 only `reminder`. Roll back | Version 1 took `reminder` for its own timer, and charged 29 days early. The worker had rerun the source event, and both versions set one timer |
| A processor reads a price from a database. The price changes, and so does `stateVersion` | The rebuild priced old usage again |

## The decision

Build ids are compared only for equality. Whatever the order stood for is now recorded or declared.

| Question | Answer |
|---|---|
| May this code get this timer? | The timer stores its build. Any other needs `timerNames` |
| What does a higher `stateVersion` mean? | The code declares `MIGRATE` or `REBUILD`. Each stream compares its stored number when it next runs |
| Who retries a failed event? | Any build that the failure does not list |
| Who continues a rebuild? | The build that the checkpoint names. Another restarts it once that one has no active worker |
| Has a rebuild dropped other code's state? | The checkpoint has the highest version that changed the state, and its build if there was only one |

All of it is on the node (`HostPlanner`, `StateRebuilds`, `FailureDecisions`), so a worker in another language only converts a state when told to.

## Options that were rejected on paper

None of these was built or measured.

| Option | Why not |
|---|---|
| Keep marking every stream for a rebuild when the state version changes | The mark outlived a rollback, so code without the declaration rebuilt streams that the higher version had never touched |
| Rolled-back code with `REBUILD` rebuilds a higher state by itself | A crash of the newer workers looks like a rollback, and would discard every active stream's state |
| Let `skip` run code on a state of another version | The label would be wrong either way: the returning version would migrate twice, or read a lower format |
| Migrate in a delivery of its own | A release that fails at its first event would still have converted the stream, and the rollback would park it. So migration commits with that event |
| Send the feature version in the reply to the hello | A node of 0.3.0 registers a hello before it replies, and would rebuild instead of migrating. It is a header of the upgrade response |
| "Sole writer" over a state's whole history | The usual repair, version 8 reruns after version 7, would park every stream at version 9 whenever version 8 had already processed an event. Only builds of the highest version count |
| Park a rebuild at every old timer that `timerNames` omits | A removed feature would need one skip for each timer in history. With a declaration, a rebuild omits them like undeclared types. Without one, it parks |
| A standing permission for a timer name, set by an operator | It is `timerNames` in a second place. `deliver-timers` releases only what is parked |
| Give every timer of 0.3.0 to the builds that run at the upgrade | During a rollback, that would deliver a timer which 0.3.0 had withheld. One that a higher version set is excepted |
| Let bulk `skip-parked` decide about rebuilds | It is the late skip again, for every stream. It has to name the reason |

## What it costs

- Code that sets timers without `timerNames` parks them at its next deploy, until it declares them or an operator delivers them.
- After two builds of one version have run a stream, a rerun that changes the state parks the next deploy, even if that is plainly newer.
- While several builds are active, the leader reads the record at a host's cursor once more, to choose among them.

## What the simulation found

It deploys builds with random fields, timers, versions and declarations, and a seventh of its seeds raise the feature version under faults.
The first version of the code passed its unit tests, and had each of these faults.

| Seed | Fault | Change |
|---|---|---|
| 420, 762 | A rerun or retry had only requested a rebuild, and code without `REBUILD` took over. The one way on was an undeclared rebuild of an intact state | `skip` cancels such a rebuild, and `retry` is refused |
| 3207, 21384 | A worker reached a partition before its registration, and parked a stream under the old declaration. The first fix covered only migrations | No park until the version is registered |
| 7290 | A stream that no code had run counted as having a higher state | Epoch 0 fits any state version |
| 8802 | A new build took a timer of 0.3.0 while the record of the upgrade's builds was in flight | Deliveries wait for that record |
| 9189 | A rebuild ran into new events in its last commit, so a reproduced state counted as changed | A compared rebuild stops at its end |
| 17226 | An idle stream kept a failure after its rebuild was no longer due | Only a stream with events records it |
| 18327 | A partition missed a version and its rollback. An event of that version's type, appended while no code ran, was passed over. By reading, 0.3.0 does the same: its simulation never gave partitions the list of rolled-back versions | The absence is handed over, so the stream parks |

Seeds 1491, 12162, 14451 and 20625 were faults of the simulated operator or of the model.
