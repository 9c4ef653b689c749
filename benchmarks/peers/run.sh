#!/usr/bin/env bash
# Usage: run.sh surety|restate|dbos SCENARIO...   Prints one JSON line per scenario. Requires root.
# Each run gets empty data directories and its own network namespace, which has only loopback, so
# the peers' update checks stay on the machine.
set -euo pipefail
: "${PEERS_DIRECTORY:?set PEERS_DIRECTORY to the directory given to install.sh}"
repository_root=$(cd "$(dirname "$0")/../.." && pwd -P)
if [ "$1" = surety ]; then "$repository_root/bin/surety" --help >/dev/null; fi
cp -r "$repository_root/benchmarks/peers/src" "$PEERS_DIRECTORY/"
cd "$PEERS_DIRECTORY"
export DO_NOT_TRACK=1 AWS_EC2_METADATA_DISABLED=true NODE_ENV=production
export SURETY_HOME=$repository_root/cli/target/surety
# quickack disables delayed TCP ACKs, with which Restate's ack p99 is 45 ms.
exec unshare --net bash -c '
  ip link set lo up
  ip route change local 127.0.0.1 dev lo table local proto kernel scope host src 127.0.0.1 quickack 1
  exec taskset -c "${LOAD_CORES:-12-15}" conda/bin/node src/benchmark.ts "$@"' run "$@"
