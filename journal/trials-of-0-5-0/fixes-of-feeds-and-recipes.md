# A test of the fixes of feeds, waits, recipes and the console

A model tested the commits 0b7d7aec to c72df124 and 6783c8e1 on real processes, at 4ebe8a69. Most runs had one node, and the recipes had three. Mocks played the providers.

## Finds

Each script failed in at least two runs, and its control passed. Each name starts with `feeds__`, and has a note.

| Rank | Name | Origin |
|---|---|---|
| 1 | `outbox_relay_reverses_a_stream_after_a_disaster` | The new recipe |
| 1 | `cursor_skips_chunks_that_0_4_0_deleted` (needs a build of 0.4.0) | An incomplete fix |
| 2 | `disaster_recipe_never_resumes_while_a_stream_is_parked` | The new recipe |
| 3 | `erasure_recipe_discards_a_timer_set_after_its_check` | An incomplete fix |
| 3 | `platform_example_is_refused_after_an_upgrade` (needs a build of 0.4.0) | The fix |
| 3 | `spans_contain_map_keys_and_rounded_numbers` | An incomplete fix. It also fails on 0.4.0 |
| 3 | `kept_prefix_gets_410_after_another_rule_is_removed` | An incomplete fix. It also fails on 0.4.0 |
| 3 | `console_outcomes_next_page_gets_410` (seen twice in Chromium; no script and no control) | An incomplete fix |

## What was tried for each fix

The 15 scripts of these fixes, and the new script of the outbox, each passed once.

| Fix | Beyond its script | Result |
|---|---|---|
| The feed after a new rule | A cursor, a rule and a trim on 0.4.0, and then an upgrade | 410 with 300 outcomes. A find with 512 |
| The feed of a kept prefix | Removing a rule | It holds until the next chunk is deleted. Then a find |
| A wait's timeout | 30 first waits of 300 ms on a stream with three producers | With single events, all were `timed_out`. With batches of 1,000, 21 were `unavailable` |
| Spans | Six kinds of error in each of three SDKs | 15 of 18 had no data |
| Names with a dash | `streams -h7`, `node -h`, `node --version`, `rollout --version 2` | Held. `surety streams -V erase x --yes` and `surety --version streams erase x --yes` still exit with 0 |
| An empty prefix | An empty `--prefix`, `--stream` or `--stream-prefix` in eight calls of five other commands | All were refused |
| The AOT caches | The script, under QEMU | The node still ran after 100 s |
| The Dockerfile | Its `COPY` and both `--prepare` steps in a directory, from the packaged archive | Both caches were built. No image was built |
| The recipes | Every block of docs/recipes.md in order, from the packaged archive, with `mvn test` | All worked without a fault. Three finds with faults |
| The sandbox example | An upgrade from the jar of 0.4.0 | A find |
| The console | Record counts, a retention of 150 s, 25 timers, "Follow the end", an erased stream and Outcomes, with real responses | All held except the next page of Outcomes |

The evidence file, events sent to the same stream, overdue imported timers and `recent_outcome` got only a reading and their scripts. The console's denial, usage without a quorum and failing archive were only read. No cluster with mixed versions ran.

6783c8e1 does not touch four bugs of the console: the storage estimate, `purging`, "Archive: none" and the aborted rollout. They were not tested.

## Scripts and changed tests

- The 15 scripts, `user_support.py`, `retention_support.py` and `leads_support.py` equal their originals after formatting.
- `user__outbox_recipes_survive_an_outage_a_refusal_and_a_disaster` is new. It fails on 0.4.0, but already at the relay's exit status, so that run shows nothing about its later checks. It is stricter than `user__outbox_recipe_cannot_repeat_appends_after_a_disaster`, which passes with no charge at all.
- `RetentionTest.openObligationStaysAndSoDoesOneWithARecentOutcome`, `ImportedTimerTest` and `StartupCacheIT` are at least as strict as before, by reading. The first two had asserted the bugs.
- `PlatformCheck` adds `sandbox.unknown` and `review.unknown` only to the types that count as derived, beside the `failed` types that they replace.

## Leads

- A first wait on a stream with large batches often gets `unavailable`, without `pending_processors` or `open_obligation_count`, and with the advice to use a longer timeout. Whether a longer one helps was not measured.
- If `surety archive status` fails in the disaster recipe, `restored_until` is empty. By reading, the `UPDATE` then matches no row, and the recipe confirms without repeating any append.
- Two relays share `events.json`, and two webhook deliveries share `webhook.json`. The webhook recipe starts a relay for each delivery.
- The new CLI reads `record_count` in `streams list`, which a node of 0.4.0 does not send.
