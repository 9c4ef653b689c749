# Trials of deploys and the JSON binding

A model tester who wrote none of the code listed what the manual promises, and checked it on processes: three nodes, workers and a recording provider.

## Promises and results

| Promise | Script in `repro/` | Result |
|---|---|---|
| An unknown field is neither dropped nor carried over without a declaration: in a rollback and a revert, in objects, lists and maps | `deploy__rollbacks_and_remedies_across_a_restore` | Broken, see below |
| The worker options and `retry-parked` end such a park | the same | Held, after a restore |
| A timer reaches only its build, or one that declares it | the same | Held |
| A decision about a rebuild needs its `failure_id` or reason | the same | Held |
| A higher `stateVersion` needs a declaration. A migration runs once and prices nothing again. A rollback parks only migrated streams | the same | Held, across a restore |
| Half of a rebuild is never migrated | the same | Held, across a restore |
| Any order of migrations, rebuilds, reruns and rollbacks gives each event one right effect, with states of 2 KB to 3 MB and killed workers and nodes | `deploy__random_state_versions_under_faults` | Held for 9,863 events of 5 seeds. The first had no reruns |
| Unchanged jars of 0.3.0 keep their timers, failures and rebuilds through a rolling upgrade, on old and then new workers. `deliver-timers` serves the next build | `deploy__upgrade_with_unchanged_jars` | Held |

Not run: a restore under load, a backup of 0.3.0 with deploys, and a rollback that spans the upgrade.

## Finds

All came from reading the merge. The first was then shown on processes.

| Input | Result | Fix |
|---|---|---|
| Version 2 stores a paid invoice of 1,000 cents. Rolled-back code opens the next one, also of 1,000 | It is paid, and its payment never happens. The same after `remove` and `set`, below a stable account, and for a queue's new tail | Only the instance that `get` returned is unchanged |
| With `withStableIdentity("[]")`, the counts `[0, 1]` become `[1, 2]` | The second element's field moves to the first | The same: elements with unknown fields are no longer paired by content |
| An element changes to the known fields of one that the event removes | Its field is lost | The same |
| The code sets the invoice that it read under an archive key, and leaves the original | The copy lacks `paid` | `ReadObjects` follows an instance to any position |
| `private final LocalDate startedOn = LocalDate.now()`, without a getter | The write passes, and each read has that day's date | A date or time that no property carries is refused |

The first three had one cause: equal known fields counted as the same entity, unless an enclosing object had changed. That was an inference.
The price is that code which sets a new, equal object now parks at an unknown field, as it would at any change. The remedies are the same.

| Option for a field that JSON does not carry | Verdict |
|---|---|
| Refuse every such field that is not empty | Not built. It refuses `private int maxRetries = 3`, which 0.3.0 allowed |
| Refuse a value that equals the clock | Not built. A derived date would be refused on some days only |
| Refuse by type (chosen) | It also refuses a derived date, which `@JsonIgnore` declares. A number or text from a clock stays open, as an expected failure in `UnwrittenTimeTest` |

A null `Optional` or `JsonNode` in data still comes back empty. That is the same for every reader and never applies to state, so it stays.

## Limits that follow from the design

- A revert with a higher `version` that declares `REBUILD` and reruns a stream drops the reverted field without a decision. Code that restores the field can then repeat its effect.
- A value that 0.3.0 marked with a lower version loses its unknown fields even under `withStableIdentity`. The manual did not say so, and now does.
- `migrateState` can get a state version that an interrupted `REBUILD` release never reached, and does not convert timer data. The manual now says both.

## Changed tests

Each assertion that the JSON, rollback, kit and declaration tests and `MixedCodeTest` lost since 0.3.0 either names a deleted mechanism, or has a successor.
The simulation's checkers lost only the order of builds. Two checks were restored: a reordered set of 30 elements that loses one, and what happens to
data whose serializer reads the enclosing object, which is now refused.

The first fix changed three tests in `UnknownFieldsTest` that expected a new, equal object to inherit a field. They now pass the instance on, or expect the refusal.
The model of `UnknownFieldsPropertyTest` passes on an unchanged account, as it did for nested objects. It could not find the bug, because each of its entities has a unique id.

A wrong guess: a timer's effect was missing after a restore, and in the next run it came too early. The script had raced with the deploy that the restore discards.
