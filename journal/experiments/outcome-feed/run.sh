#!/usr/bin/env bash
# Times the stream listing and the outcome feed at 10,000, 100,000 and 1,000,000 outcomes.
# Usage: run.sh SURETY_COMMAND CLUSTER_DIRECTORY, for a running `surety cluster up` with mock providers.
set -euo pipefail
surety=$1
export SURETY_CLUSTER=$2

# Appends to the streams from $1 up to $2. Each gets 10 obligations, of which 1 in 1,000 expires.
append_events() {
  node --input-type=module - "$1" "$2" <<'SCRIPT'
import { readFileSync } from 'node:fs';
const { nodes, token } = JSON.parse(readFileSync(`${process.env.SURETY_CLUSTER}/cluster.json`));
let [next, end] = process.argv.slice(2).map(Number);
const headers = { authorization: `Bearer ${token}`, 'content-type': 'application/json' };
await Promise.all(Array.from({ length: 16 }, async () => {
  for (let stream; (stream = next++) < end; ) {
    const effects = Array.from({ length: 10 }, (_, index) => (
      { provider: 'instant', target: `t${index}`, payload: {}, ttl_ms: stream % 100 === 0 && index === 0 ? 1 : null }));
    const body = JSON.stringify({ id: '1', type: 'effect.requested', data: { effects } });
    while (!(await fetch(`${nodes[0].url}/v1/streams/project-${stream}/events`, { method: 'POST', headers, body })).ok);
  }
}));
const countOutcomes = async () => (await (await fetch(`${nodes[0].url}/v1/providers?partial=true`, { headers })).json())
  .providers.reduce((sum, provider) => sum + provider.fulfilled_count + provider.expired_count + provider.failed_count, 0);
while ((await countOutcomes()) < 10 * end) await new Promise((resolve) => setTimeout(resolve, 1000));
SCRIPT
}

time_command() {
  local TIMEFORMAT="%R s: $*"
  for _ in 1 2 3; do time SURETY_JAVA_OPTS=-Xmx96m "$surety" "$@" --json | wc -l | tr '\n' ' '; done 2>&1
}

start=0
for end in 1000 10000 100000; do
  append_events "$start" "$((end - 100))"
  since=$(date -u +%FT%T.%3NZ)
  append_events "$((end - 100))" "$end"
  start=$end
  echo "== $end streams"
  time_command outcomes --outcome expired
  time_command outcomes --since "$since"
  time_command streams list
  time_command streams list --prefix project-999
  grep VmRSS "/proc/$(grep -m1 -oP '"pid" ?: ?\K\d+' "$SURETY_CLUSTER/cluster.json" | head -1)/status"
  time_command outcomes
  grep VmRSS "/proc/$(grep -m1 -oP '"pid" ?: ?\K\d+' "$SURETY_CLUSTER/cluster.json" | head -1)/status"
done
