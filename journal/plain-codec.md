# Converting plain records without Jackson

## Problem
A worker runs only the first compiler, and a storm meets it cold. Jackson's generic code and reflection took a third of its time in `deploy-production`.
After states were converted directly, `Event.dataAs` and the payloads still took 1.1 of the workers' 10 CPU seconds, and 35% of a worker's time in `throughput`.

## Options
| Option | Result |
|---|---|
| The optimizing compiler in workers | [6 more CPU seconds](production-deploy.md) in a storm. It cannot start later, because the first compiler's code is final |
| Lambdas instead of method handles, which took about 0.6 s of a storm | Believed impossible, because the SDK has no lookup with full privileges in the processor's class loader. [A generated class](worker-cost.md#records) later replaced the handles |
| **A direct codec that gives up** | Chosen |

`PlainCodec` handles records of scalars, enums, lists and such records whose only annotation is `@JsonProperty`. A state may also be a list, an enum or a common scalar, and have maps with string keys. On any input that it does not expect, and on any exception, the whole value goes to Jackson.
So it has no error messages and no rules of its own, and a mistake can only be to accept too much. Seeded tests compare it with Jackson on damaged and random JSON.

| | States | Event data and payloads |
|---|---|---|
| Reads | Exactly the fields that it writes, in their order | Any order, missing and unknown fields, and JSON trees |
| Writes | Calls each constructor with what it wrote, and compares the copy | Nothing is read back, as before |

A state that it decodes has no unknown field. That replaces the strict decoding with which `worker.fields` finds such fields, so an ordinary event pays nothing for them but two small maps.

## Other scalars
The withdrawn version passed every scalar but ASCII strings and integers to Jackson, one at a time. That was slower than Jackson alone, which the storm's states did not show.
So common types now have direct conversions. CPU µs to write and read a state of 50 small records, with the first compiler, on a shared machine; the best of six rounds:

| Fields | Jackson | Each scalar by Jackson | Now |
|---|---|---|---|
| Two ASCII strings and a long | 142 to 151 | 57 | 64 |
| Two doubles | 335 to 343 | 399 | 123 |
| An `Instant`, a `UUID` and a `BigDecimal` | 446 to 514 | 653 | 435 |
| A string with umlauts and a line break, which Jackson still reads | 75 to 95 | 103 | 90 |

The withdrawn version also ignored `@JsonProperty(index)`, which changes the order of the fields. That did no harm to a state, but would have changed a payload.
[storm-changes.md](storm-changes.md) has the gains.
