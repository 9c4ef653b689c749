# Unknown state fields

## The problem

Release 0.3.0 kept a stored field only if newer code had written it, and then guessed from the changed values whether the object was still
the same entity (`mayBeReplaced`: a changed text, a reset, a decrease beside a second change). Both steps gave wrong results with a perfect
order of builds. In the test kit of `a5a306fe`:

| Input | Result |
|---|---|
| Version 2 adds `feeCharged`, version 3 reverts that, version 4 restores it | Two fees |
| Version 2 stores invoice 7 with `paid`. Version 1 replaces it with invoice 8 | Invoice 8 is paid |
| A price of 1,000 rises to 2,500, and `stateVersion` changes | The old usage costs 2,500 |

## The decision

At the end of each event, the worker compares every set value's stored JSON with what the writing class keeps of it. The order of builds plays no
part. If an unknown field's object has changed, the event fails unless a declaration says what to do. A higher `stateVersion` can migrate instead of rebuilding.

### Finding unknown fields

| Option | Result |
|---|---|
| `DeserializationProblemHandler` | Not built. Jackson skips it with `ignoreUnknown`, and for ignored names and unwrapped properties |
| Watch `skipChildren` on the parser | Not built. Records and type ids are read from a buffer, which has no path |
| Decode, encode, and compare with the stored JSON | Exact for every binding, but costs one more encoding. Used for beans and annotated classes. Equal bytes end the check |
| Decode with `FAIL_ON_UNKNOWN_PROPERTIES` first | Costs nothing, and is exact for records without custom annotations. Used for those. A failure falls back to the row above |

CPU microseconds for one event in `HostRunner`, on a state of 3,752 bytes with 40 nested records and no unknown field. Quick compiler only, three
alternating runs of 15,000 events after as many for warm-up, on a machine that was also running builds:

| Event | 0.3.0 | Now |
|---|---|---|
| `get` and `set` of plain records | 132, 119, 124 | 131, 95, 92 |
| The same with `@JsonIgnoreProperties` | 132, 108, 138 | 148, 153, 159 |
| `set` without `get`, which now decodes the stored value | 64, 58, 56 | 99, 91, 82 |

The first row's difference is noise, or comes from other changes to the binding. Only a value with an unknown field builds trees, and that was not timed.

### What "unchanged" means

The first design, on paper, was "equal known fields". That repeats the invoice bug one level down: invoice 8 gets a new `Details("usd")`, which equals that of
invoice 7, and inherits `paid`. Requiring every enclosing object to be unchanged would instead fail the most common update, `new Account(total + 1, old.address())`.
The values are the same in both cases, but the Java objects are not. So below an object that has changed elsewhere, a nested one counts as unchanged only if it
is the instance that `get` returned. Newer code with the same line of source would carry the field over too.
The [trials](deploy-trials.md) showed that every object needs this rule.

`false`, `0` and `""` count as values, unlike in 0.3.0: a dropped `retriesLeft: 0` comes back as its default.

### Elements have no position

"This object always describes the same entity" is not enough for a collection. Pairing the one removed element with the one added gives a queue's new tail the
fields of its old head. Pairing by index fails once a list is sorted. So there are three declarations: `items[]` by index, which is refused if the list shrinks or an unchanged
element moves; `items[sku]` by a field; and `usage.*[@key]` by the map key. `[number]` on the value itself solves both an edit and a replacement of the invoice, which
neither of the two plain remedies does.

An identity field pairs objects only within one enclosing object, because line 1 of invoice 7 is not line 1 of invoice 8.

### The operator's remedy

| Option | Cost |
|---|---|
| A replicated declaration that deliveries carry | A rule, a command, the API, the CLI, the client, the console, and a field that each SDK has to implement. It would outlive the rollback unnoticed |
| Worker options (chosen) | A restart of the workers, which a rollback already is, and one `retry-parked`. They go with the next deploy's manifest |

The options are no part of the build id, because timers belong to that id.

### Migration

`migrateState` runs on the stored state, and the first event on a copy with its changes, so a failure of either leaves the cached state as it was.
There, the class that *read* a value decides which fields are known, since the writing class differs on purpose. All classes count as one, or
a conversion from `List<OldItem>` to `List<NewItem>` would look like a removal and drop a field silently. The first version did that.

## Tests

`UnknownFieldsPropertyTest` has a model in which each entity owns its unknown field, and so compares no values. Over 9,000 events, the worker has to commit the model's
state or fail, must never fail with full declarations, and must fail for an undeclared change.

## What it costs

The worker lost `NewerTimerRun` and `SourceStates`, and its protocol lost `NewerTimer` and `SourceState`. Its code for fields grew, from 372 lines to about 1,400.
A release that removes a field now has to say so.
