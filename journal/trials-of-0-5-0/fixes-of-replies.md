# Test of the fixes to effects, replies and accounts

A model tested 48d70e65 on unchanged processes, with mocks as providers. The first runs and most controls used 64a6de22.
Each of the 13 scripts failed in 2 of 2 runs, and its control passed. Each has a note with the cause and a fix.

## Finds
The scripts' names start with `replies__`. Those marked * need `PREVIOUS_DISTRIBUTION`.

| Rank | Script | Origin |
|---|---|---|
| 1 | `repin_to_a_lookup_by_key_repeats_a_keyless_charge` | Also in 0.4.0; the fix is incomplete |
| 1 | `pending_state_lets_a_late_delete_remove_the_next_cart` | Also in 0.4.0; the fix is incomplete |
| 1 | `lookup_of_an_earlier_decline_declines_a_running_charge` | Also in 0.4.0 |
| 1 | `state_lookup_with_keys_lets_a_late_request_overwrite` | Also in 0.4.0; the fix's journal names the gap |
| 1 | `token_of_a_doubt_of_0_4_0_is_stored_after_the_upgrade` * | The fix's journal names the gap |
| 2 | `sign_in_page_during_the_upgrade_ends_all_resends` * | Caused by a fix |
| 2 | `large_success_with_a_null_error_is_never_accepted` | Caused by a fix |
| 2 | `json_lines_result_is_discarded` | Caused by a fix |
| 2 | `plain_text_success_stops_a_provider_of_0_4_0` | Caused by a fix; its journal names the cost |
| 2 | `node_exits_with_the_provider_file_of_the_0_4_0_manual` * | The same |
| 2 | `lost_reply_blocks_a_stored_idempotent_provider_for_hours` * | The same |
| 2 | `upgrade_strands_a_doubt_with_a_resolver_and_a_static_secret` * | The same |
| 2 | `node_exits_with_a_deadline_contract_of_0_4_0` * | Caused by a fix |

The changelog's "To upgrade" names none of the last five, nor the refusal of nested payload values.

## What held
- **An upgrade under load, in one run on 64a6de22.** Three nodes went from 0.4.0 to feature version 4 one by one, and then had two kills and two pauses of 4 s. Six `rest` providers had keys, keys and a lookup, an abort, only a lookup, `repeatable` or `idempotent`. The last got work only after the upgrade. 945 of 3,214 sends drew a fault: a drop, a lost reply, a delay, a 500, a sign-in page or a NaN. The keyless provider got neither of the last two. Of 2,451 obligations, 2,441 were fulfilled with their effect, and 10 expired without one. No effect was reordered, and none was repeated where the contract forbids that.
- **The original scripts,** with `consensus__resolved_repeatable_call_overwrites_the_next_effect`: all 31 passed, in one run each. One first could not start, until the Python SDK was built again.

| Fix | Further inputs | Verdict |
|---|---|---|
| A late idempotent request | Load, `pending`, `declined`, keys without a lifetime, files and stored providers of 0.4.0 | Held under load; five finds |
| A repin without the key | An added key | One find |
| Unreadable rejections and results | Plain text, JSON Lines, server-sent events, 2 MB of numbers | Three finds |
| Unconfirmed replies | Load, and a doubt of 0.4.0 | Held under load; one find |
| An earlier attempt's token | A restart, and a doubt of 0.4.0 | Held across the restart; one find |
| A resolved signing secret | A doubt of 0.4.0 | One find |
| `enforces_deadline` without a lookup | A file of 0.4.0 | One find |

The other fixes were only read, and run with their original scripts: nested values, the lookup in another account, the bulk repin, secrets' URLs, resolvers' moves, throttling, the hold after a decision, and all vendors' fixes.

## Adapted scripts and tests
- 30 of the 31 scripts have the same syntax tree as their originals. The support files of `connectors__` were not compared.
- `connectors__sign_in_page_blocks_a_keyless_lane` now declares `never_queues`. It still fails on 0.4.0 and has the same assertion, but covers less: by reading, a provider without the new setting still blocks its lane for `doubt_timeout`, and no script shows that.
- By reading, the changed expectations in `HttpProviderGatewayTest`, `RestConnectorTest`, `CleanupTest`, `CommandFailureTest` and `RepeatableMutantTest` follow the new behavior and are as strict.
- The Slack page in `VendorConnectorsTest` gained a current message, so that test no longer covers a page with only an old one.

## Leads
- With only one group, `providers repin` still moves a doubt from two accounts ago, as its journal says.
- A repin can drop a header that has a payload field, which an API may use as its key.
- A lookup with `{key}` only in a tracing header counts as proof of the account.
- `AbsenceWatch` is in the leader's memory, so a change of leader within each `refusal_timeout` may keep the cycle unbounded.
- Not run: holds with an archive or a restore, and a return to 0.4.0 in the middle of an upgrade.
