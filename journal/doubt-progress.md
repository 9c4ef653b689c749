# Doubts across leaders, long pending work and late evidence

## Elapsed time

**Problem.** Each leader timed lapses from its own first sight. With terms shorter than `request_lifetime + lookup_lag`, a lane was still blocked after 30 virtual hours.

A committed wall-clock start was rejected, since a step would shorten the wait and repeat an effect. A leader commits "at least this much monotonic time has passed".
That stays true for ever, so the next leader adds its own time, and only the gap between terms is lost.

| When to commit | Result |
|---|---|
| At a fixed interval | Either every short doubt costs writes, or short terms make no progress |
| When the lane is reconciled | A lane is not reconciled during a call, so terms shorter than a hanging lookup commit nothing |
| **On a timer of half the term's age, from 100 ms to 30 s** | Chosen. A stable leader writes nothing for a doubt that ends within 30 s |

A paged lookup had the same fault, so its cursor is committed too. The first version cleared that cursor on every reply to a lookup, pages included. 500 seeds passed,
because their lookups are short. The direct test found it.

## Pending

`doubt_timeout` counted from the first attempt, so a bank debit that was `processing` for days became `outcome_unknown`. Committing the time of each `pending` would cost
a write for each poll. One flag, "the latest poll was not `pending`", costs a write only when it changes: four virtual days with four leaders take one entry and under 800 polls.
The exploration had assumed that `doubt_timeout` outlasts accepted work. Without that assumption it reports the old rule as a reordering (`PASS_PENDING_HEAD`).

## Evidence

A deposed leader forwarded evidence once, for 5 s. The retry is in the core, so that the simulation runs it. Retrying was not enough. The sender also answered "stopped" while it
held the reply, so its successor could give up first. And a stop of the whole cluster has no leader to retry against, so the node saves the requests in a file. A saved
request can outlive a forced recovery, which reuses offsets, so it names its idempotency key.

## Resolutions

A resolution waits for the leader's own call. A former leader's lookup is unknown to it. Refusing resolutions for `call_timeout` after each election would close that gap, but
would lock the operator out under frequent elections. Such a reply is noted, and lists the obligation for an operator again.

## Pinned seeds

Seeds 72,311 and 90,510 passed without their fix once the simulation drew its random numbers differently. Each bug in bugs/simulation.md now has a test in
`DoubtProgressTest` and a mutant that this test must detect. A mutant that restarts the key window during a doubt survived the exploration: it was run with
two attempts, and the duplicate needs three. It has a direct test instead.
