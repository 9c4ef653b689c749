# A test of the reply rules and provider files

A model tester who had not written them followed the manual on real processes, with a scripted provider.

## Promises and results

| Promise | Input | Result |
|---|---|---|
| A reply proves only what `success` declares (W5) | 200 with `{"ok":false}`, `{"status":"failed"}`, a sign-in page | Holds. 0.3.0 fulfilled all three |
| `absent` counts only within `lookup_retention` (W6) | A keyless provider forgets the effect while lookups fail for 14 s | One send. 0.3.0 sent twice |
| No payload field is dropped (W7) | One unknown field for each of five vendor connectors | `invalid`, no request. 0.3.0 fulfilled the Slack post without `thread_ts`, and wrote the pull request without `reviewers` |
| A restart removes nothing (W8) | 1,000 applied accounts, then six restarts with changed, old and different files on three nodes | Holds |
| A finding reaches the feed and the listing (W9) | `resolve --fulfilled` after `outcome_unknown` | Holds. On 0.3.0 both still said unknown |
| A result is whole or marked | 70 KB as JSON, text and protocol result, and 9 MB | Holds, but see find 4 |
| An export applies as no change | 12 awkward account names, `LC_ALL=C`, CRLF, a byte order mark | Holds, but see find 5 |
| 0.3.0 upgrades node by node | 447 effects, 40% of sends and half the lookups failing, one forgotten step, one node rolled back | Each fulfilled once, but see finds 1 and 7 |

## Finds

1. **A false outcome.** An account of 0.3.0 had `applied_states: sent` from `set-account`, so `{"state":"bounced"}` was in doubt. After the upgrade it inherited the provider's
   `{statuses: [200]}` and was fulfilled. The export hid the key. Translating the list would guess at letter case and at bodies without a state, so the account waits as `misconfigured`.
2. **A stall.** One sign-in page left an obligation accepted until `doubt_timeout`, although the provider had keys and answered `absent`. Without the lookup, the same contract healed itself.

   | Option | Verdict |
   |---|---|
   | Read an unconfirmed reply as unknown if there are keys | A provider that answers a bare 202 would get only resends, and no lookup, for its whole key window |
   | End the acceptance at `absent` | A later `absent` would then deny work that a 202 has queued |
   | Resend under the key, and stay accepted | Chosen. It rests only on `key_retention` |

   Without keys nothing is safe but the wait. `resolve --expired` and `resubmit` ended it on a real cluster, with one effect.
3. `values: [True]` and `[~]` were strings that never matched, `!!str true` was a boolean, and an empty `pointer` selected the whole body. YAML versions disagree on `yes` and `010`, so every spelling that is not JSON's is refused unless quoted.
4. With `statuses`, the body `{"state":"applied","id":7}` gave `result: null`.
5. `providers apply` refused UTF-16, which the manual promises and Windows PowerShell writes, and `-`.
6. The typed example processors could not use a vendor connector. Their two extra fields serve only the fault checker, so its events now ask for them. Nesting the rest would have needed a `payload_pointer` that the order example cannot use.
7. The upgrade steps corrected `messages_never_deleted: "yes"` in the file, which the first start does not apply, so Slack stalled until `providers apply`. That step and the removal of payload fields belong before the first node.

## Left as it is

- With two loops of `set-account`, a node with a changed file was ready after 10 s instead of 4 to 5 s, in one run. A narrower version check would not help, since those changes touch the providers.
- Without keys, a lookup or an abort, sign-in pages cost 2 of 6 obligations in 32 s, each as `outcome_unknown`. No probe at all would turn a proxy's short fault into a stall until an operator acts.

## The changed tests

- A deleted script checked that a 200 with a failure state confirms no refusal. No test had taken that over: it is now `RefusalTest.unconfirmedReplyConfirmsNoRefusal`.
- `ReplyBodyTest` now expects `applied` for an empty, unframed JSON body, which was unknown. That follows from `statuses`, and `protocol` still gives unknown.
- `history_check.py` excuses a higher `stateVersion` and two more parks after a rollback, as the deploy rules require. `history_load.py` drops the feed's findings, so no history check covers them.
