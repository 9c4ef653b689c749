# State and data omit only nulls

## The problem

0.3.0 listed nine JSON bugs, three of them silent, and most fixes had found the next one. An omitted value is whatever the reader's class supplies:
null, 0, or today's date. The read-back check excused omissions, so it had to know which ones Jackson makes, and each excuse was a hole.
A class whose read-back failed counted as write-only, so it was stored, and its stream parked at the read.

## Options

| Option | Result |
|---|---|
| Refuse each omitted value that differs | Not built. `NON_EMPTY` would park at the first empty list, and no read-back sees tomorrow's initial value |
| Map the lossy inclusions to `NON_NULL` | Not built. It keeps more bytes, but refuses a null in a field with an initial value, which `NON_DEFAULT` used to write |
| Map `NON_NULL` to `ALWAYS` too | Not built. It closes the last hole below, but changes the format of the most common annotation |
| **Map the lossy inclusions to `ALWAYS`, for writing only** | Chosen: `LosslessInclusion`. Reading keeps the annotations, so stored omissions mean what they meant |

Payloads have their own mapper, with every annotation and the set order of 0.3.0.

Six helpers that searched the owner's JSON for omissions are now one rule. A field of data that has a format, or is null on only one side, must be
equal, or **its own property writer must give the same JSON for the value and the copy**. That needs no knowledge of wrappers or array shapes, in
which the old search failed. It also refuses a serializer whose output is read back as another value.

Write-only now means that Jackson called `handleMissingInstantiator`, or met an array or object for a user's class that has no delegating creator.
For a map key Jackson has neither a handler nor an exception type, so `MissingCreators` matches the message, and a test pins that.

## Numbers

`GeneratedClassTest` generates 300 classes for a seed, and writes 8 values of each as state and as data. A JVM in a zone 26 hours away reads them.
Only an omitted or skipped null may be refused. `experiments/json-binding/compare-with-release.sh` runs those classes on both releases.
They are dense in annotations, so the rates say nothing about real programs.

| 4,800 writes for each of the seeds 1 to 5 | 0.3.0 | Now |
|---|---|---|
| Accepted, then changed or unreadable | 199, 462, 272, 346, 250 | 0 |
| Refused | 929, 1,264, 1,160, 1,256, 1,260 | 80, 182, 160, 116, 92 |
| Refused now, and accepted by 0.3.0 | | 12, 9, 10, 15, 9 |

In the same runs, no payload differed, this build read everything that 0.3.0 wrote as 0.3.0 did, and 0.3.0 read everything that this build wrote equal.
The seeds 1000 to 1079, with 384,000 writes, found nothing.

The binding was expected to shrink, and grew by about 300 lines. The excuses were short, and a third mapper, the refusals, the test for a missing creator and
the `Json` facade are new. The rest checks input or write-only classes, or keeps the order of payloads.

## Wrong guesses

- **Equal JSON means an equal value.** An empty `Optional` and a null are both `null`. Under `Nulls.SKIP` the first was read as the second. The generated classes
  showed it at seed 3, as a refusal of state with the wrong remedy.
- **An equal value has equal JSON.** A serializer that encrypts has a nonce. So the values are compared first.
- **`ALWAYS` loses nothing.** A null `Optional` or `JsonNode` field survives only by omission, so those get `NON_NULL`.
- **A primitive object id cannot be tracked.** It can, in the class's `ObjectIdReader`, unless a property replaces that reader. So stored ids stay readable,
  and only a missing one fails. Writing the class is still refused.

## What remains

- A field that JSON does not carry gets the reader's initial value. The check cannot see that this value changes, as in a private `LocalDate.now()` without a
  getter. Refusing all such fields would refuse locks and constants. Since the [trials](deploy-trials.md), dates and times are refused.
- Data reads a written null as `Optional.empty()` or a null node. Refusing that would break every record with an optional `JsonNode`.
- A set with a type id is not sorted.
