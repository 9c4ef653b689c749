# Declared success and retention

## The problem

The `http` connector took any 2xx for an effect unless the body looked suspicious. Ten bugs in `bugs/` each moved that line: a list of 29 success words, a pattern for running states,
and regular expressions that searched HTML for a `state`. `{"ok":false}` and a sign-in page were still `fulfilled`, and a success page that contained `, state:` never settled.
No list can be right, because the same bytes are a success at one provider and a failure at another.

The retention of a lookup had the same cause: it was taken from `doubt_timeout`. On real processes, with a provider that forgets after 10 s and a `doubt_timeout` of 60 s,
0.3.0 repeated one effect and recorded another as `expired`. With `lookup_retention: 10s`, each took effect once and ended as `outcome_unknown`.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where `success` is stored | A field of the definition, or a setting | A setting, so that accounts override it and the conformance suite passes it like any other. It is left out when settings are compared, or adding it would ask for a repin of every doubt |
| Any other 2xx, with a lookup or an abort | `pending`, `inconclusive` or a new kind | A new kind, `unconfirmed`. `inconclusive` aborts running work. `pending` restarts the retention and confirms other obligations' refusals, although the reply may replay an old effect or be a sign-in page |
| `{"ok":true,"state":"declined"}` under a pointer | Either side wins, or neither | Neither. Both are declarations, and either choice can be a false outcome |
| A retention above `doubt_timeout` | Use all of it, or the smaller | The smaller. By reading: with 30 days, failing lookups would postpone `outcome_unknown` for 30 days, and a keyless job would get its abort after 26 |
| A stored provider without the keys | No send, or no call | No call. An `aborted` without a known retention could only end as `outcome_unknown` |
| `providers apply` with the keys below feature version 3 | Drop them, or refuse | Refuse, on the submitting node, because the leader may run 0.3.0 |
| A body that is not JSON | A null result, an abridged one, or a string | A string. Null hides it, and an abridged result parks a processor that reads it |
| Results of 1 MiB | Now or later | Later. The limit also sizes the pruning of large replies and the memory for evidence. The API now omits `result` if it is abridged |

## Unknown payload fields

A check "only while no attempt is open" has a hole: if the leader dies between the first attempt's commit and its `invalid`, the resend drops the field after all.
So an obligation records that its attempts were made by a release that checks. The evidence is a plain `invalid`, which never closes another attempt.

## What failed

- **The pause lost the backlog.** A misconfigured account is probed with real obligations, four times a second at first. That is free for a 401. Without keys, each probe that gets `{"ok":false}` ends as `outcome_unknown`:
  on real processes, 10 of 10 waiting obligations were spent within 8 s. The scope now waits three times the fault's age, from 10 s to 5 minutes, through the cluster-wide Retry-After, which a resume or a corrected `success` ends.
- **Trusting a listed status whatever followed** fulfilled a decline whose connection closed before its `state`. An old script showed it. A body without framing that ends within an object is unknown.
- **Requiring the key before it reached pinned obligations** left the doubts of all three released fixtures open. `ReleaseUpgradeIT` showed it.

## The abort behind a slow handshake

With a handshake of 1.75 times `call_timeout`, only a connection that precedes a call can serve it. The pool kept one ready only until some call had used it. That call was the lookup between two aborts, so each abort started cold.
The spare now lasts for a minute after the last missed call, and its handshakes overlap, because one takes longer than an idle connection lives. It costs at most one handshake a second for each pool in that minute.

| Build | Time from the cancel to `expired`, in three runs |
|---|---|
| 0.3.0 | No abort within 70 s, in each |
| Now | 1.7, 1.5 and 1.8 s |

## The checks

`SimulatedProvider` excuses only `declined` after an abort, measured from the first attempt with the clock error that occurred, and only for an obligation that is not withdrawn and has no proving lookup.
The mutant `KEY_WINDOW_CLOSES_EARLY` needs that excuse to be tight. A share of the seeds has a `lookup_retention` of a third of `doubt_timeout`, and unconfirmed replies.
