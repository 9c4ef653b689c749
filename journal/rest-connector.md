# The rest connector

## The problem
A model tester who built Balsa's application from the manual needed a proxy service for every call that no vendor connector had. `http` speaks only Surety's own protocol.

## Decisions
| Question | Chosen | Rejected |
|---|---|---|
| What does a declared decline prove? | Only that its own request had no effect, unless the rule has `final_for_key`. An API can validate before it reads the key, so a repeat's 402 says nothing about a first request that timed out | `Evidence.declined`, as `http` uses. The exploration finds a declined obligation with an effect (mutant `DECLINED_ATTEMPT_IS_FINAL`) |
| An unknown operation | Waits as `misconfigured`, with a scope of one call. Workers are often deployed before the configuration | `invalid` loses the obligation. Pausing the target stops other streams' operations |
| A placeholder without a value | A refusal, since the template and the payload are equally likely to be wrong | `invalid` |
| When does a refusal become final? | After other work **of the same operation** succeeds | The existing scope had no operation, so a wrong template failed its obligations in 3 s if any other operation worked |
| 403 and 404 | Refused for the target, because the path usually names one resource | Pausing the account, as `http` does: one deleted resource would stop a customer |
| An obligation without an operation | The one named `default` | The only operation, which changes its meaning when a second is added |
| Two rules match | A pointer overrides bare statuses. Otherwise the reply proves nothing | The first rule wins: the order of keys in a mapping would decide an outcome |

Percent-encoding does not protect a path from the values `.` and `..`, so those are refused after rendering.

A lookup has no pages and no id from the send's reply, because it must work after a lost reply. Such APIs still need a connector.

## Measurements
`experiments/rest-providers/measure.mjs`, with one node limited to 4 processors, on a shared machine at a load average above 100. CPU time is the node's, for the whole path from the append.

| Run | CPU ms for each obligation |
|---|---|
| `http`, 10,000 small calls, three rounds | 0.30, 0.29, 0.27 |
| `rest`, alternating with it | 0.25, 0.24, 0.30 |
| A payload of 1 MB, 50 calls | 43 |
| A result of 1 MB, 50 calls | 46 |
| The same, for a provider with a token | 222 |
| A result of 520,000 numbers, with a token | 224 |

The search for echoed secrets is most of the cost of a large result. It runs on the reply parser's threads, and was not optimized.

A result of 1 MiB can have 500,000 values, five times the bound on a reply's tree. Raising that bound for every parser thread would multiply a tree of up to an estimated 50 MiB, so such replies are read one at a time.

## Chaos
Two runs of `surety chaos --providers rest --seed 1 --rate 100` found no lost, repeated or reordered effect, and neither passed.

| Run | Load average | Violation |
|---|---|---|
| 60 s of all faults, with two restores; 4,022 obligations | about 130 | An erasure that did not finish |
| `kill_node`, `ambiguous_calls` and `provider_outage`, without an archive; 3,384 obligations | about 200 | `TOO_MANY_EXPIRED`: 101 of 1,385, while the nodes took 45 s to become ready |

The second was meant for CI, and is not in it. It has not run on idle cores.
