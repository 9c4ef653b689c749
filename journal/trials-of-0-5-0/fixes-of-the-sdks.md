# Test of the fixes for values, workers and clients in the three SDKs

A model tested commits 5645768a and 272a2c6a, as built at 471d7c59, and compared them with release 0.4.0.

## Finds

Each script failed in at least 3 of 3 runs on real processes, and its control passed. Each also ran on 0.4.0. The scripts' names start with `values__`.

| Rank | Script | What happens | Origin |
|---|---|---|---|
| 1 | `line_carried_to_the_next_invoice_loses_unknown_fields` | After a rollback, all three SDKs drop the unknown fields of a changed line whose invoice is replaced, so a fee is charged twice | 0.4.0 too |
| 1 | `python_payload_loses_subclass_fields` | A payload reaches the provider without its discount | 0.4.0 too |
| 1 | `typescript_default_instance_is_shared_between_streams` | One project is charged for another's item | 0.4.0 too |
| 1 | `typescript_event_data_loses_private_fields` | A private field that a method returns is dropped | 0.4.0 too |
| 1 | `python_decimal_beside_a_serializer_becomes_a_string` | The provider gets `"1.5"` instead of `1.5` | 5645768a |
| 1 | `python_set_inside_a_list_ends_the_worker` | Reading a set of 20,000 ids ends the worker. In one process, 1,000 ids took 0.7 s and 4,000 took 10.6 s | 5645768a |
| 2 | `python_model_with_input_validator_cannot_be_emitted` | The read-back check raises a validator's `KeyError` | 5645768a |
| 2 | `python_bytes_stored_by_0_4_0_park_their_stream` | A hexadecimal digest that 0.4.0 stored is unreadable | 5645768a, on purpose |
| 2 | `java_state_with_a_private_constant_parks_after_upgrade` | An existing jar fails at every `set` | 5645768a, on purpose |
| 2 | `slow_dependency_ends_python_worker_with_own_timeout` | `wait_for` around `to_thread` ends the embedding application during an outage | 272a2c6a |
| 2 | `typescript_stream_stalls_twice_as_long_after_each_lost_reply` | A success does not reset the doubling delay | 272a2c6a |
| 3 | `python_repeat_of_integer_set_gets_409_after_upgrade` | A repeat has another order than 0.4.0 wrote | 5645768a |

The changelog of 0.5.0 has no upgrade step for any new refusal. Besides the two above, those are zoned times, secrets and subclasses in Python, microseconds and nanoseconds in event data, and a null `Optional` in Java.

## What held

| Test | Result |
|---|---|
| 29 of the 31 known bugs, by their own scripts | All passed, in one run each |
| Three nodes with two Python and two TypeScript workers, and a client in each language. Three rounds each killed a node and two workers, and paused a node and two workers for 4 s | 20,000 appends and 4,000 effects. No append failed, and offsets, order, states and effects were right |
| A Python event that holds the interpreter lock for 4 s, with three workers | It committed after 12 s and 7 runs |
| 39 Python values as payload, event data and state, with both releases' encoders in one process each | Every difference was a refusal, a corrected duration, a set of models that now works, or the `Decimal` find |

These fixes met other inputs than their scripts', and did not hold: moved entities, subclass fields, shared defaults, `Decimal` serializers, sorted sets, reordered collections, `bytes`, Java's unwritten fields, hung Python threads and TypeScript's outages. The fix for the interpreter lock held.
The other fixes were only read, and run with their own scripts. The fixes for fields that 0.3.0 stored and for a second event loop were only read.

## Changed scripts and tests

| Change | Verdict |
|---|---|
| The scripts of these fixes in `repro/` | Equal to their originals after formatting, so they were not run on 0.4.0 again. `reports__forked_python_client_acknowledges_refused_append` now passes with no acknowledged append, because the client refuses a fork |
| `StateChecks.checkRollback` | As strict. It follows the new rule, and still checks the drop for a key without an identity |
| `SchedulingChecks.checkHangs` | It accepts the new bound in place of `endangers_worker`. By its source, a worker with neither still fails. It does not check how long a host stays blocked, which is where the find lies |
| `test_json.py` no longer refuses an unpaired surrogate | Right. It now requires that one to be read back, and refuses a split pair |

## Leads

- The new Python thread pool, run alone, used 544 threads on Python 3.12.1 for 40,000 short calls, against 32 with asyncio's. It used 42 to 47 on 3.11.7 and 3.13.0. It was not shown in a worker, because pip found no `aiohttp` for 3.12.
- Java's `appendAndWait` now always waits with a repeat. That can answer `unavailable` on a busy stream, and stores the events before a token without `read` is refused.
- A Python model's `model_fields_set` is not stored, so `exclude_unset` may send nulls after a `get`.
- `z.coerce.number()` and `z.coerce.string()` still convert a stored null.
- A Python validator that drops list elements of a union may make known fields count as unknown.
- A Python worker whose machine is cut off may delay a rollback or an exclusive delivery for its whole event timeout.
- The guides' tutorials were not run, and neither were workers of both releases at once.
