# Audit

A second recorder and checker of the [guarantees](../../../../docs/guarantees.md). It shares no code with Surety or its harness, and
uses only the HTTP API, the SDK and the providers' wire protocol. It injects no faults: point it at a cluster, and kill, pause,
partition or power off the machines while it runs. Run it on a machine that you leave alone. Keep pauses under 45 s, which is
its providers' `max_sender_pause`.

```sh
npm ci && bin/surety --version
javac -cp 'cli/target/surety/lib/*' -d target/audit-processors journal/experiments/audit/recorder/processors/*.java    # the workers' --processors
audit="npx tsx journal/experiments/audit/recorder/src/main.ts"
$audit config --provider-url http://10.0.0.9:9100 > providers.yaml    # start the nodes with this file
$audit providers --provider-url http://10.0.0.9:9100 --provider-log provider.jsonl &
$audit record --nodes http://10.0.0.1:7400,http://10.0.0.2:7400,http://10.0.0.3:7400 \
  --token-file token --client-log client.jsonl --seconds 600          # with TLS, add --ca-file
$audit check --client-log client.jsonl --provider-log provider.jsonl  # exit status 1 on a violation, 3 if stalls explain all
```

`javac` must be of JDK 21 or later. Use a new provider log for each run.

| Command | Does |
|---|---|
| `providers` | Serves five contracts at 200 requests/s each, and one without a limit for bursts. 1% of calls are dropped, lose their reply, fail after their effect, or apply after the caller's timeout. Half of the rejections are a bare 422, which is a [refusal](../../../../docs/internals/effect-protocol.md#refusals). Every 5 minutes, first after 15 s, each provider answers all sends with 400 for 6 s, which must fail no obligation |
| `record` | Sends 417 events/s over 60,000 streams (Zipf) to random nodes, with batches, TTLs, declines, repeats, conflicts, conditional appends, supersedes, cancels, timers, emitted events, restricted tokens, reads and live tails. Then waits until nothing is open, and reads every stream |
| `reread` | Repeats each stream's first append, reads its records and state again, and adds their digest to the client log. Run it before `check`, under other leaders, to compare the replicas |
| `check` | Prints a JSON report. `test/` has an example of each kind of violation |

`record --bursts` adds 20,000 effects every 30 s, for the provider without a limit. Serve that one from a second `providers` process, so
that it does not delay the others: pass its URL to `config` as `--burst-provider-url`, and concatenate the two logs for `check`.

`record` also acts as the operator for one kind of doubt: a rejection after an unanswered call, at the provider that has only keys.
It needs an `admin` token for that. The report counts these obligations, and those that waited behind them, under `not_settled_by_system`
and not under `outcomes`. Any other obligation that needs an operator is a violation.

The providers measure their own stalls, with probes that wait in the same queues as other requests. A provider that may have decided a send after its
`request_lifetime` logs a `stall` for that key. `check` lists a wrong effect of such a key under `attributed_to_stalls`, and any other under `violations`.
A run with exit status 3 proves nothing about those keys: repeat it on idle cores.

A `flood` is more than 203 requests in a second or 2,003 in 10 s. A request counts for a window only if it was certainly written in it.
Leave the network between the nodes and the providers alone: a delay there also bunches arrivals.

[The journal](../../../audit.md) has the results, and [a driver](../../../audit.md#runs-14-to-16-on-one-machine) that injects partitions, power loss, membership changes and clock skew on one Linux machine.
