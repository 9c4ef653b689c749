# The platform example

The release had to show that pooled billing, sandboxes, a model's review and expiring tokens need no service between Surety and its providers.
A model tester that had not written those features built [the example](../docs/guides/platform-example.md) from the manual. It needed no change to the runtime.

## How its result is checked

The checker's model of a processor predicts each obligation from one event. That does not extend to timers, outcomes and sent events.

| Option | Judgement |
|---|---|
| Model the four processors in the checker | Not built. It would copy the application, with its bugs |
| Compare only the clients' events with the payloads that the providers have applied | Chosen. It uses no obligation or outcome, and the checks by key still run beside it |

A stream without an open obligation is not finished if it has a timer. So the run waits for the expected result, then runs the checker, and then compares again to find a late duplicate.
`PlatformLedgerTest` removes, repeats, swaps or changes each effect of a right result, and the ledger rejects each.

## Runs

The machine was shared, at a load average of 38 to 278 on 32 cores.

| `surety chaos` | Events | Result |
|---|---|---|
| `--providers platform --seed 1 --duration 40s`, first try | 34,033 | 431 reviews never posted. The workload's repository `../../admin` is refused as `invalid`, as documented. The wrong guess was that percent-encoding would carry it. The workload now has dots only in headers and bodies |
| The same, corrected | 34,120 | No violation. 3,084 sandboxes, 3,015 reviews, 89 repeats at the model |
| `--seed 2`, three kinds of restore, a trim, a node kill, deploys and provider faults, first try | 32,581 | A bug in the new check: its query did not match the copies of trimmed records. It gave up its wait, so 24 later log entries counted as unrecorded |
| The same, corrected | 31,561 | No violation. 2,631 sandboxes, 2,563 reviews, 239 repeats at the model, 374 appends lost and repeated |
| `--providers rest --seed 1 --duration 60s` | 46,337 | No violation |

A separate script applied a charge and answered 500, changed the resolver's `account_id`, and killed all nodes. The charge was never sent to the new account,
and was fulfilled once the old id was back. The provider echoed each token, and a search of the cluster's directory found none.

## What a user stumbles on

- An outcome does not repeat its payload. The invoice puts its amount in the tag, and the review keeps its destination in the state.
- `setTimer` replaces a timer, and a processor cannot ask whether one is pending. A periodic invoice needs a flag in the state.
- Every processor that follows outcomes has to filter by its own id, and gets those of sent events too.
- A `/` in a path's value becomes `%2F`, so `OWNER/NAME` needs two placeholders. The manual now says so.
- Each operation repeats its `success` and `declined` rules, since a provider has no defaults for them.
- While an obligation waits as `outdated_settings`, its `ATTEMPTS` keep rising: 21, when the provider had seen 5 requests. Later work for its target waits behind it, although it would use the new account.
- An account named `..` waits as `credentials` until its TTL or a cancel, while the same text in a path fails as `invalid`. `surety providers list` names the cause.
