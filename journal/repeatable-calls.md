# Repeatable calls

## The problem
A language model has no idempotency key and no lookup, so one 500 ended as `outcome_unknown`. Its user would rather pay for a second call.

A repeat is easy. The hard part is promise 4: the unanswered request can still take effect after the repeat, and so after the lane's next obligation. The exploration shows that trace as soon as the hold is removed (mutant `REPEAT_HOLDS_NO_LANE`).

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Wait for the lapse before each repeat | Each 500 costs `request_lifetime`, which is minutes for a model |
| Repeat at once, and delay the outcome until the lapse | The same delay, and an open obligation would store up to 1 MiB |
| Keep the fulfilled obligation in the open index as its lane's head | The lapse clock comes free, but every listing, count, cancel and trim would have to know an open obligation with an outcome |
| Pass the attempts to the next obligation | It often does not exist yet: a processor records it in reaction to the outcome |
| **A table of holds, by lane** | |

A stream's head counts its holds, so no other stream pays a read. The leader times each hold with the lapse clock of doubts, also while its lane is empty. Otherwise an obligation a week later would wait the whole time. It commits the elapsed time, because a fifth of the simulation's seeds end with terms that are shorter than a lapse.

At a restore a reservation becomes an open attempt, which causes a hold like any other (mutant `LOST_REPEAT_HOLDS_NO_LANE`). I guessed that this was enough, and the simulation agreed. The exploration did not: if both obligations of a lane are reserved and sent, a restore that lacks the first outcome repeats the first after the second.
Production avoided that only because it reserves behind a head only with keys, which a changed contract defeats. Now a successor waits for the archive to have a repeatable predecessor's outcome (mutant `SUCCESSOR_PRECEDES_ARCHIVED_REPEAT`).

## What it costs
- A rejected repeat cannot speak for the unanswered request, so that pair ends as `outcome_unknown`, with the rejection's code.
- Repeats need an end of their own, since R8 waits for the last attempt to lapse and there is no key window. They stop at `doubt_timeout`.
- `repeatable` excludes keys, lookups and aborts. Each of those resolves a timeout without a second effect, and one contract is all that had to be explored.

## A result that a restore replaces

With an archive, reads waited only for outcomes other than `fulfilled`, because a restore finds a fulfilled effect again by its key. A repeatable call has no key: the restored cluster calls again,
and gets another result or a rejection. So a client could read a model's answer, by a read or by `wait=settled`, that the stream later did not have. A model tester found this by reading the code, and `RepeatableTest` showed it.

Such an outcome now delays the stream's reads like an unfulfilled one, by one upload. The outcome's record does not say that its call was repeatable, and the contract may have changed since.
So a wait with any outcome now uses the index in the stream's head, as a read does. It can therefore wait for the upload of another event's outcome in its stream.
