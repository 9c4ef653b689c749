#!/usr/bin/env bash
# Runs one round of the comparison, with each system's best settings. See docs/performance.md.
set -euo pipefail
run=$(dirname "$0")/run.sh
scenarios=(activate-keys latency throughput-uniform throughput-zipf worker-restart deploy-storm)
"$run" surety "${scenarios[@]}"
PARTITION_COUNT=6 THREAD_COUNT=3 NODE_CORES="0-2 3-5 6-8" "$run" restate "${scenarios[@]}"
LATENCY_S=15 THROUGHPUT_S=12 "$run" dbos latency throughput-zipf throughput-uniform activate-keys deploy-storm
