# Values and unknown fields in three SDKs

## The problem

The rules were written three times. Python and TypeScript gave each object a flat identity made of its position, and compared spellings. Java paired objects recursively.
Testers showed 21 bugs in them, most of which Java did not have.

## The decision

`sdks/value-cases.json` states the rules as data, and each SDK's tests run all of it. Python and TypeScript now have Java's design: trace the decoded value, align it with the stored JSON,
merge by instance or declared identity, and read the result back. Where the three differed, the stricter rule or the one without a guess won, so Java changed too.

| Question | Chosen | Options that lost |
|---|---|---|
| Is an index an identity under `""` or `items`? | No, only with `[]` | Java's test for a shifted list. It cannot see that a list of one element was replaced |
| An unchanged instance moves to a stable position | It keeps its own fields, as newer code with the same source would | Java gave it the fields of that position |
| A field that a validator reads, and the type does not write | Fail, until it is declared as removed | Dropping it as an alias. The experiment that finds it costs a decoding for each field, and batching fields would drop one on a guess |
| How to find such a field | Replace the kept fields by `[[{}]]`, and see whether the value becomes invalid | Removing them and comparing the results. A default from a clock differs between any two decodings |
| The type of a TypeScript object | Its Zod schema, or its path. A shared field name only makes an event fail | Equal field names. An order and an invoice can have the same |
| Zod's shared defaults | Record the objects of each schema's defaults, and copy only those | Copying every plain object of the result, which was built first. It breaks `===` with a constant that a codec returns |
| Python's `bytes` | Refuse only a text that can be Base64 | Refusing every undeclared field, which would stop programs whose stored text can only be UTF-8 |
| Python's event data | Require every field in the JSON, and also read it back | Only reading back. A class that is only written, as with `serialization_alias`, has no copy. Only the fields: a `Refund` with the fields of a `Charge` is read as one |

## What it costs

Microseconds for one `get`, `set` and commit of a value, as the best of three or four rounds in each of two runs, on a machine that was also running builds. The last Python column has one run.

| Value | Python 0.4.0 | First version | With `_is_plain_copy` | TypeScript 0.4.0 | Now |
|---|---|---|---|---|---|
| An integer | 10, 6 | 10, 9 | 8 | 0.8, 1.1 | 1.1, 1.0 |
| 40 objects, in Python with a time | 198, 256 | 719, 648 | 226 | 30, 41 | 37, 41 |
| 40 objects with a decimal, in TypeScript a date | 383, 566 | 1,002, 991 | 636 | 204, 216 | 277, 314 |
| 40 objects with an unknown field | 1,278, 1,420 | 5,317, 5,407 | 5,082 | 556, 506 | 952, 872 |

So a rollback costs more than before, and other events little more.

## What remains

- A changed object without a declaration still drops an unknown null, as the protocol allows.
- A declaration is trusted. If code copies every element of a list that is declared with `[]`, and shifts it without shrinking it, nothing shows the shift.
- pydantic cannot read the negative durations that Java writes, such as `PT-1H-30M`. The event fails.

## Changes that are still silent

[Five others are fixed](bugs/values-changed-silently-in-rare-shapes.md), and so is [the edited copy of an identified element](bugs/edited-copy-under-another-parent-loses-unknown-fields.md). For these, the fact that a fix needs is in neither the value nor its JSON:

- An edited copy of an object without an identity field loses its unknown fields if its parent is replaced by another entity. It equals a new object in every respect. To refuse it would fail each replacement, which the parent's declaration exists to allow. Declare the field that identifies it.
- A sorted map's mark is lost when another language or a worker of 0.4.0 writes the value. Those have no sorted map, or are released, and the result equals a map that was never sorted. A `SortedMap` or `SortedSet` needs no mark.
- Python's `model_fields_set` is not kept, so `exclude_unset` omits nothing after a `get`. To write only the set fields would let a later release's default change stored state. To refuse a model with an unset field would stop nearly every program.
- A Python serializer for JSON outside of any class can have its text stored as a number. Only a state key's type can have one, and state is read back and compared, so only another language can see a difference.
