# Test of the SDKs, clients, connector interface and test kits

A model tested commit b14aa831 on unchanged processes, with mock providers, on a busy machine. Each find has a script and a note, and each control passed.
Causes come from reading the source, and the fixes are untested.

## Finds

| Rank | Script | What happens |
|---|---|---|
| 1 | `kits__empty_account_is_charged_with_the_default_token` | In Python and TypeScript, an obligation for the account `""` is sent with the provider's own token, so a customer's charge goes to the platform's account. |
| 1 | `kits__connector_target_of_two_dots_reaches_another_resource` | The manual's connector sends the target `..` as a dot segment, so the effect reaches another resource and is recorded as `fulfilled`. |
| 1 | `kits__java_state_loses_the_order_of_its_map` | Java's `set` accepts a `TreeMap` under `Map` and a `LinkedHashMap` in access order, but `get` returns maps in insertion order, so the wrong invoice is settled and a busy sandbox is deleted. |
| 1 | `kits__cancel_with_version_option_exits_0_and_cancels_nothing` | `processors cancel-obligations billing --version 7` exits with 0 and cancels nothing, so an undo sends the bad version's charges. |
| 2 | `kits__typescript_workers_pass_large_states_back_and_forth` | With two TypeScript workers, a stream whose state has about two million small keys is not processed, while one worker processes it. |
| 2 | `kits__burst_of_async_events_times_out_together` | After a deploy, healthy Python events time out together and a TypeScript worker kills itself, although each handler computes for only 20 ms. |
| 2 | `kits__listing_events_across_a_restore_never_ends_or_mixes_histories` | Across a restore, TypeScript's `listEvents` never ends, and both it and Python's `list_events` silently return events of two histories as one stream. |
| 3 | `kits__burst_of_appends_fails_on_slow_link` | On a slow link, nearly every append of a Python or TypeScript burst fails, although the transfer fits the retry timeout. |
| 3 | `kits__settled_outcomes_of_the_test_kit_omit_a_decline` | The test kit's `findSettledOutcomes` silently returns only 1,000 outcomes, so a test misses a decline. |
| 3 | `kits__conformance_suite_passes_a_false_decline_of_a_repeat` | `verifyConnector` passes a connector that reads the reply to a concurrent repeat as a decline, although the provider applies the effect. |
| 3 | `kits__line_separator_breaks_the_typescript_test_kit` | On a current Node.js, one U+2028 in a payload makes the TypeScript test kit throw a `SyntaxError`, also in the next test of the process. |

Four of these are bugs that the Java SDK guards against and the other two SDKs do not: the empty account, the burst of events, the listing and the slow link.
The script for large states takes about 100 s and depends on the machine's speed. The one for the line separator needs a newer Node.js than 20.

## What held

| Trial | Result |
|---|---|
| Python 3.11 and Node.js 20 on three nodes with TLS: a canary of 30%, its promotion, a node's SIGKILL and a drain | 2,000 events in 50 streams for each language had one effect each, in order. Drains took under 0.1 s |
| The same on Python 3.14 and Node.js 26.10, followed by the manual's undo | 500 obligations were cancelled and rerun, and 1,500 fulfilled events were refused. 2,000 effects for each language, once each and in order |
| The SDKs' own tests on Python 3.14 and Node.js 26.10 | 72 of 72 and 51 of 51 passed |
| Two of five nodes down, with Python and TypeScript appends to unavailable partitions | 30 concurrent appends to other partitions took 0.03 s |
| 26 combinations of content type and data | The node refused 7. Both clients read the other 19 without an error, and agreed on the first 40 bytes |
| Two Python workers with two states of 2,250,000 keys | The events committed in 7 s |
| The Java kit with 60,000 waiting events, 100,000 paused obligations, 30 MB of state, 300,000 keys, 30,000 timers, 50,000 chained emits and a rebuild of 2,000 streams | Every count was right, and each case took under 5 s |
| The Java kit with 7 contracts and up to 12 scripted replies, with and without a TTL | Every obligation had an outcome that agreed with its effects |
| 26 Java values written as state, and about 50 inexact inputs | Apart from the ordering find, values were kept or refused, except for the leads below |

The Java client was read but not run, and the reading found nothing new.

## Leads

Seen by calling the Java SDK's classes:

- The text `"20300101"` is read as an `Instant` in 1970, and the number 1700000000 as a `Date` in 1970, although an `Instant` reads numbers as seconds.
- A `TreeSet<BigDecimal>` merges `1.0` and `1.00`, a `Set` merges duplicates, and a `ByteBuffer` loses the bytes before its position.

By reading, not run:

- With a full pipe as standard error, Python's `_exit_after_stall` blocks in its log call, and TypeScript's `writeFinalLog` may too, so the worker would not exit.
- A Python worker dials a name's addresses in turn within one timeout of 3 s, so a first address that drops packets would hide the others.
- Python and TypeScript workers allow 3 s for the connection, the TLS handshake and the upgrade together.
- A `ca.pem` with only an intermediate authority probably works for Java, and not for Python 3.11 or Node.js 20.
- Under a launcher that is the main script, such as a process manager's, `hashPackage` hashes the launcher's package, so all releases would have one build id.
- The Python and TypeScript clients share requests across partitions. A partition that stalls, instead of refusing at once, would delay the other appends of a request.
- The kit's fake provider never abridges a result and never forgets a key.
