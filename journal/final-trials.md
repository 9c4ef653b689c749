# Final trials of 0.4.0

A model tester that wrote none of this code tried the vendor operations, timed the new features, and followed the manual from the packaged archive.
No live service was called. The machine was shared, at a load average of 70 to 160 on 32 cores, so times are upper bounds and their tails are noisy.

## Vendor operations under faults

[run_faults.py](experiments/vendor-operations/run_faults.py) runs three nodes with an archive against a mock that shares no code with the harness. It covers Slack posts with blocks and replies,
GitHub comments and reviewers, pods with an environment and their deletion, and Stripe charges and refunds. A fifth of the writes are dropped, delayed, or applied without a usable reply.
Each run has two node kills, a kill of all nodes, a pause, two deploys and two restores from the archive. A quarter of the events have a TTL of 3 s.

| Seed | Build | Obligations | `outcome_unknown` | Repeated, lost or falsely reported effects |
|---|---|---|---|---|
| 1 | Before the fixes below | 5,407 | 70 | 0 |
| 2 | After | 5,103 | 65 | 0 |
| 3 | After | 5,080 | 72 | 0 |
| 4 | After the second fix for reviewers | 4,970 | 87 | 0 |

Each unknown outcome is of a documented kind: a missing message or comment without the promise that none is deleted, or a reviewer who had already left the list.
Text with mentions, `$(HOME)`, backticks and form syntax stayed text. Fourteen bad payloads each got an error that names the field or the cause, or waited for a correction.
A lone surrogate in a comment is sent, and what GitHub does with it is unknown.

A wrong guess: a pod's finalizer could be removed before the archive has its outcome, so that a restore creates the pod again. The cleanup already waits for that upload.

## The proofs beside the vendors' behaviour

The mock can only confirm what its author believes, so the finds came from users' reports.

| Find | Source | Fix |
|---|---|---|
| **A review request was `fulfilled` although nobody was requested.** GitHub answers with success if it ignores a login | neomjs/neo pull request 16396, measured on the live API; abcxyz/guardian pull request 359 | A reply that lacks a name leads to a lookup, and then to `outcome_unknown` with that name |
| `&` in a Slack `markdown` block became `&amp;`, which breaks a link's query | PostHog/posthog pull request 95054, measured on a workspace | Only `<` and `>` are escaped there |

For an ignored reviewer, `declined` would be false if another name took effect. `unknown` would find no event, and repeat the request until its TTL.
A `[bot]` login may never be listed (gitbutlerapp/gitbutler pull request 15835), and a team can be replaced by its members. The first fix therefore counted both as fulfilled without their names in the reply.
That was an inference, since GitHub is also reported to ignore bots. Now every name has to be listed, at the price of an unknown outcome for such a request that did work.

slackapi/bolt-python issue 783 confirms the mock's assumption that a reply's `ts` lists only that reply. The Kubernetes and Stripe proofs were read against the project's earlier notes on those vendors, without new sources, and no fault was found.

## Vendor operations: time

[time_operations.py](experiments/vendor-operations/time_operations.py): one node, from the append to the outcome, with the Python mock's time. Medians of 15 calls in ms, from two runs.

| Operation | Small | Large | The large input |
|---|---|---|---|
| Slack post | 15, 33 | 39, 61 | 4,000 characters and 50 blocks |
| Slack reply | 16, 22 | 29, 41 | The same |
| Comment | 16, 11 | 20, 22 | 65,000 characters |
| Reviewers | 13, 15 | 16, 18 | 100 logins |
| Pod | 46, 55 | 323, 516 | 10,000 variables, 1.5 MB, which each reply repeats |
| Deletion | 13, 12 | 67, 57 | That pod |
| Charge | 20, 15 | 24, 17 | A description of 1,000 characters |
| Refund | 15, 8 | | It has no field of variable size |

The worst gap was not a time. Each page of a lookup takes a permit, and the manual recommends 500 an hour for GitHub. So one lost comment on a long issue used the account's whole hour.

| Reads for one obligation, beside 2,500 older entries | Lost reply: before, after | Lost request: before, after | Change |
|---|---|---|---|
| Comment | 101, 2 | 500, 12 | After the first page, `since` skips to the time of the send |
| Slack reply | 51, 2 | 260, 15 | The same with `oldest` |
| Reviewers | 1, 1 | 505, 130 | Pages of 100. The list of events has no `since` |
| Slack post | 1, 1 | 5, 5 | None |

With 10 entries a lost request takes 5 or 10 reads. The cost of the skip is that these two proofs now depend on the time range of the send, as those of a post and a pull request already did.

## Tracing while it is off

The earlier runs on a cluster were too noisy. [tracing-cost/run.sh](experiments/tracing-cost/run.sh) measures one thread's CPU time and allocation for an event with one effect, in a partition without I/O.
It compares the product with a copy whose six calls of the tracing code are removed. The three JVMs run side by side, five times, and each reports its fastest of 16 rounds.

| | µs: median, range | Bytes | Without escape analysis: µs | Bytes |
|---|---|---|---|---|
| Removed | 17.1, 16.8 to 19.3 | 28,444 to 28,980 | 18.2, 17.7 to 19.6 | 35,384 to 35,400 |
| Off | 17.1, 16.7 to 20.8 | 28,276 to 28,596 | 19.2, 18.2 to 20.6 | 35,592 to 35,608 |
| On, with a sink that drops spans | 26.3, 25.0 to 26.7 | 39,899 to 40,385 | 28.0, 26.5 to 33.4 | 48,850 to 48,866 |

With the default compiler, off costs nothing that this method can see. Without escape analysis it allocates 208 bytes more. A whole event costs the nodes about 290 µs.
The HTTP parser's lookup of one header is outside this measurement. The first version of the control showed no cost for "on", because the fixture takes its sink only at a restart.

## The other features

The `rest` connector, resolved credentials and sent events already had small and large inputs in their own journals. These were missing or were repeated:

| Job | Small | Large |
|---|---|---|
| `rollout`, `abort`, `promote` ([time_rollouts.py](experiments/time_rollouts.py), three runs) | 100 streams: 44 to 119 ms | 100,000 streams: 50 to 100 ms |
| One event on each of 100,000 streams, without and with a rollout | | 8.9, 4.7, 4.3 s; 5.0, 4.4, 4.2 s. The first run creates the streams |
| A wait until settled, with tracing off and on (one run) | 1 event: 9, 10 ms | 2,000 events in one lane: 3.0, 3.5 s |
| A wait until processed, the same | | 10,000 events: 134, 557 ms |
| An import with timers, the same | | 200,000 events: 5.9, 5.8 s |

`experiments/waits/run.sh DISTRIBUTION waits` ran three times:

| Milliseconds | p50 | p99 |
|---|---|---|
| A wait's answer, after a tail has the same outcome (nine rounds) | -0.05 to 0.06 | 1.3 to 5.5. Two rounds are above 5 |
| Another append, before 10,000 waits | 1.3 to 1.7 | 6.7 to 9.5 |
| Beside them | 1.4 to 1.7 | 5.3 to 17.9 |
| After them | 1.3 to 1.9 | 6.1 to 45 |

Not fixed: repeating an append with `wait=settled` behind 1M records takes 5.5 s, and searching a result of 1 MB for a token [takes about 180 ms](rest-connector.md#measurements).

## The manual, from the archive

The commands were taken from the pages by a script, and ran in a network namespace with only loopback. Only the paths under `/tmp` were changed.

| Followed | Result |
|---|---|
| README: `bin/surety demo` | 16,680 events, no violation |
| Getting started; the Java and TypeScript tutorials | As written |
| The Python tutorial | As written, but **`pip` did not download the dependencies**, because PyPI was not reachable. They came from conda-forge |
| All eight recipes, and the platform example | As written. `surety chaos --providers platform --seed 7 --duration 60s` had no violation in 27,392 events |
| TLS and the systemd steps, on three addresses, each host in its own mount namespace | As written. **systemd did not run**: each unit's command ran as its user |
| The disaster procedure on that cluster, with an open obligation and a paused provider | Each effect happened once, and the worker reconnected by itself |
| Kubernetes | **Not run**, apart from `surety certificates` |

| Stumble | Fix |
|---|---|
| Both SDK tutorials ended with "providers exited with status 143", since a shell's `kill %1` signals the process group | `cluster up` reports no exit while it stops |
| The worker's unit had no steps: no user, no directory, no example of its file | The page has them, and they were run |
| `archive enable` on the deployment page needs a connected CLI | A link |
| The disaster procedure did not say how to list the providers, which token confirms, or whether `--restore-from` may stay | It does |
| The recipes did not name `sqlite3`, `jq` and `curl`, or that two clusters use the same ports | They do |
| The README names `bin/test` and `bin/package`, which the archive lacks | It says that they need a checkout |
| "Cursor" was undefined, and "their streams" in the README's limits had two readings | Reworded |
| A repeated append prints "Stored 1 event" again | Getting started says that the answer is the same. The response does not tell a repeat apart |
| The Python test kit listed a timer's due time truncated to milliseconds | It is exact |

## Files as people save them

A generator wrote 102 variants of an events file, as JSON Lines and as an array, and 31 of a provider file: line ends, scripts, spellings and typing errors.
None was misread. Changed values inside `data` are stored as they are, and each malformed file was refused with its line.
One valid file was refused: `messages_never_deleted: TRUE`, although the contract's booleans accept that spelling. It is now accepted.
Both files were also saved in three Windows encodings. UTF-8 with a byte order mark works, and so does a provider file in UTF-16. The others are refused with the encoding as the cause.
