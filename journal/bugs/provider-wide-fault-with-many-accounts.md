# A provider-wide 429 or hang with an account for each project (no broken promise)

A tester (a model) suspected that these are handled only account by account. Three simulated nodes with a limit of 200/s and 6,000 lanes made this many calls in a fault of 30 s, and finished every lane afterwards:

| Fault | One account | An account for each lane |
|---|---|---|
| 503 | 73 | 73 |
| A hang, with a `call_timeout` of 2 s | 74 | 432 |
| 429 with `Retry-After: 10` | 27 | 5,987, or 27 if the connector names the provider as the scope |

So the provider's breaker covers errors and hangs, the latter after one `call_timeout`. A 429 pauses only its scope, which is the account by default, as the manual says.
No reply tells one provider-wide limit from a limit of each account, such as that of each Slack workspace after a burst. Guessing the former would stop healthy accounts for another's `Retry-After`, of up to an hour, so nothing was changed.
The configured limit and each account's `Retry-After` hold: `ProviderFaultTest.throttlingOfEveryAccountKeepsTheLimitAndEachRetryAfter`.
