# Test of the later fixes in the SDKs, the worker and the kits

A model tested the commits from 272a2c6a to 150e13e5 in `sdk/`, `sdks/`, `worker/`, `client/` and `testkit/`, for about 20 minutes.

## Finds

Each script failed in 2 of 2 runs, and its control passed. None needs a build of 0.4.0.

| Rank | Script, after `codecs__` | On 0.4.0 |
|---|---|---|
| 1 | `sorted_map_beside_an_alias_loses_its_order` | Fails too |
| 1 | `sorted_map_loses_its_order_after_a_rollback` | Fails too |
| 1 | `typescript_frozen_default_is_shared_between_streams` | Fails too |
| 1 | `python_payload_with_a_wrap_serializer_loses_subclass_fields` | Fails too |
| 1 | `python_wrap_serializer_changes_the_type_of_a_decimal` | One half is a regression |
| 3 | `python_repeat_of_an_equal_integer_set_gets_409` | Fails too |

## The fixes

| Fix | Tried | Result |
|---|---|---|
| Sorted maps in Java's state | 24 shapes of state on a worker, and a rollback | 14 kept their behavior, 9 silently lost order or bound, and 1 threw. The rollback lost the order |
| Python's payloads, decimals and sets | 46 models in direct calls, compared with 0.4.0 | Three finds. Subclasses in lists, dicts, deques, sets, named tuples and dataclasses are refused |
| TypeScript's defaults | A frozen instance | One find |
| Listing across a restore | 25,000 events from three offsets, in Python and TypeScript, without a restore | Complete and in order, with no false 409 |
| The worker's memory for outputs | 200 events in 100 streams, each with 2.4 MB of state, on `-Xmx256m`. The processor swallowed every exception | Each effect once and in order, in 9 s. Whether any event was discarded was not measured |

- **Mixed workers.** Three nodes had a worker of 0.4.0 and a current one in each language, with 18 kills and 6 pauses of workers. All 6,200 events had one effect, in order, and every count in state was right. All 20 Java streams lost their sort mark, because 0.4.0 does not write it.
- **Tutorials.** Python's and TypeScript's pass their test and print `fulfilled, total 4200`.
- **Only read, and their scripts rerun:** the conformance suite, dot segments, empty accounts, the test kits, event timeouts under contention, Python's thread pool, carried lines and private fields. **Not tested:** the changes in `client/`, and `Evidence`.

## Scripts and changed tests

- The 21 scripts `kits__*` and `values__*` in `repro/` equal their originals after formatting, so they were not rerun on 0.4.0. Nineteen pass. `kits__line_separator_breaks_the_typescript_test_kit` could not run without `NODE_PROGRAM`, and there was no time for `kits__burst_of_appends_fails_on_slow_link`.
- Two scripts of rank 2 are not in `repro/`: `values__java_state_with_a_private_constant_parks_after_upgrade` and `values__python_bytes_stored_by_0_4_0_park_their_stream`. The journal and the Python guide treat those refusals as intended. `CHANGELOG.md` has not changed since 272a2c6a, so it does not name the later refusals: a map in access order, a bounded queue, an empty `tag`, a secret in a payload, and a dot segment.
- `SilentChangeTest` no longer expects `[]` for an empty `TreeSet`. That follows from the mark, and the new test checks more. No test covers a mark that is written but not read.
- `json.test.ts` now refuses a private field without a getter, which is stricter. The changes to `UnwrittenTimeTest`'s fixture and to the mocked clock in `worker.test.ts` remove no assertion.

## Leads

- `ValueKinds.hasAccessOrder` puts integers into a clone of the user's map. A `LinkedHashMap` subclass that overrides `put(String, Long)`, under `Map`, failed its event with a bare `ClassCastException` (seen once). By the code, the probe also calls the user's `removeEldestEntry`.
- `ProviderRequest` now also refuses encoded values such as `./a`. An obligation with such a value that is in doubt during the upgrade was not tried.
- TypeScript's `recreateValue` encodes the whole value, so by the code a schema with any `transform` fails once an instance default applies.
