# One JSON binding that returns equal values

## The problem

Three reports had one cause: Jackson's defaults change values silently.

- A state class with one getter and `private boolean charged` lost the flag, and the customer was charged twice.
- A timer set for `.123456Z` reported `.123Z`. The processor compared that with its state, and never charged.
- `"amount_cents":500,"amount_cents":900` charged 900, and `"٥٠٠"` was read as 500.

The SDK, the connector SDK and the client also had three mappers with three sets of rules. The client's truncated `5.9` to 5 and
dropped time zones.

## Writing

| Option | Why not |
|---|---|
| Write all private fields | Leaks them into payloads, breaks classes with a `Clock` or a formatter, and fixes neither subclasses nor `Object` |
| Refuse, once per class, any field that is no property | Refuses harmless locks and constants, and a field whose getter has another name. It misses a constructor that changes its argument |
| Java class names in the JSON | Renaming a class would lose its state, and stored data would choose what a worker instantiates |
| Read back and call `equals` | Most state classes have none, or compare only an id |
| Read back only the first values of a class | The result would depend on which worker gets the event |
| **Read back, and compare field by field** | Chosen. One mechanism finds every cause, also those that nobody listed |

Only the last was built. The list of a class's fields is computed once. State of JDK scalars, and lists and arrays of them, is not read back. Records
were first going to be exempt too, but reflection cannot tell whether a record has its own constructor or accessor.

State has a declared type, so it is strict. Event and timer data has none and other programs read it, so there a class may be write-only or choose
a format. Payloads are never read back, and are written as before.

**Numbers declared as `Object`.** `Map.of("count", 5L)` came back with an `Integer`. Refusing it would have parked working processors after an upgrade.
State writes such a `Long` as `5e0` and a `Double` as `1.5e0`. They are the same JSON numbers, and Java never prints a lower-case exponent, so
old state reads as before. Event data keeps plain numbers, because many parsers refuse `5e0` for an integer. A `JsonNode` is compared as JSON.

## Reading

Disabling all coercion would refuse `"500"`, which loses nothing and which stored events may contain. So each scalar is checked against its text after
Jackson has converted it. 41 of the 63 lossy inputs in the first version of `JsonInputTest` were accepted without these checks and the one for repeated keys, among them 200 for a `byte` (-56),
`1` for an enum, and epoch milliseconds for an `Instant` (the year 59009).

Wrong guesses:

- **Every repeated key is an error.** Jackson itself writes one twice, for a type id that is also a property, so released clients and state have them.
  Only two different values are refused. Reading such a document through a tree loses the second copy and leaves the property null, so the tree only validates.
- **The parser for text accepts an unpaired surrogate in a key.** The property test showed that both of Jackson's parsers refuse what its generator writes.
  Such a key is now refused when it is written. Before, it was stored and then failed every read.
- **A key deserializer can see the map that is being filled.** The check never fired, so the keys of each object are tracked, to refuse `"5"` beside `"05"`.

The node refuses ambiguous data with 400, so that the producer learns of it and no stream is parked. It sorts the hash codes of each object's keys, and parses the data only on a collision.

## Times

The runtime counts milliseconds, also in its storage keys. Timers, not-before times and TTLs are rounded up, and the first two carry what the rounding
added, so they are shown as they were given. Entries of the earlier release have no such field and keep their results.

## Cost

`experiments/json-binding/BindingCost.java` reads one event and reads and writes one state value, 50,000 times in a fresh JVM with C1 only and no AOT cache.
These are milliseconds of the thread's CPU time, class loading included. Old and new alternated, on a shared machine, so only the differences mean anything.

| State | Before | After |
|---|---|---|
| `Long` | 590, 553, 588 | 555, 616, 556 |
| A string of 1 KiB | 820, 900, 681 | 838, 844, 789 |
| A record with an `Instant`, a list and a map | 1,095, 1,157, 966 | 1,586, 1,357, 1,348 |

Reading back costs that record 4 to 10 µs for each `set`. The effect on `deploy-storm` was not measured.

## Input files

90 variants of an event file and a provider configuration (encodings, line endings, comments, other spellings of numbers and times) gave no silent misread.

## A number from a clock in a private field

`private final long startedAt = System.currentTimeMillis()` reads back equal within the same millisecond, and a day number all day. Reflection cannot tell it from `= 3`.

| Option | Verdict |
|---|---|
| List it as a known limit | A silent wrong result stays |
| Read the class file's `ConstantValue` attribute | Covers only `final` fields, and the SDK targets Java 21, which has no class file API |
| Refuse unless another accessor returns an equal value | Refuses `long cents` behind `getAmount()`, which works |
| Refuse unless changing the field in the copy changes a settable property | Chosen. A private constant now needs `static` or `@JsonIgnore`, which is an upgrade step. No existing test of the SDK had one |

It covers `int`, `long` and strings that are not shared with the copy. A settable getter of another name that returns a new array each time makes every such field look carried, and a `double` is not covered. The manual's rule for fields that the JSON does not carry still applies to those.
