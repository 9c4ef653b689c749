# Secrets and URLs that change under a doubt

**Problem.** A doubt pins its provider's version. After the secret's reference changed, it made 137 attempts with the revoked key while the status said `ok`.

| Option | Why not |
|---|---|
| Always use the current secret | Another account has neither the key nor the object, so a lookup says `absent` and the resend is a duplicate. The mutant `ABSENCE_PROVES_ACCOUNT` shows that |
| Ask the provider for the account's id | The old secret is revoked by then, so the id would have to be stored with every first attempt. Plain HTTP providers have none |
| Drop a prepared object and prepare again | Safe while no attempt is open, but after a forced recovery the forgotten second object could have been charged. It also does nothing for doubts |
| One confirmation for a whole provider, in its configuration | It would cover every old version and account at once, and leave no record in the streams |
| **Try a lookup with the current settings, and believe only a find** | Chosen, with an operator's `repin` for the rest |

Only the pinned account ever received the key or made the object, so a find proves the account. Any other reply to that lookup is discarded. A new URL is never tried, since it may serve a copy.

The value behind an unchanged reference is not pinned. Tokens that are renewed every hour work that way, and pinning a digest would send each of their doubts to an operator.
That allowed a duplicate, so [the value is now pinned too](review-wrong-answers.md).

Failures under outdated settings no longer count for the scope's health. Otherwise the revoked key keeps an account with a good key on single probes.

A `Retry-After` is held by each node and by the issuer, which get a new configuration at different times. A node's report therefore names its provider version, or a late node would
restore the pause that an operator has ended.
