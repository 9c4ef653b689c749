#!/usr/bin/env bash
# Runs one chaos run for each seed on the same cores, beside one busy loop for each core.
# Usage: oversubscribed-chaos.sh DISTRIBUTION CORES OUTPUT_DIRECTORY SEED...
set -euo pipefail
distribution=$1 cores=$2 output_directory=$3
shift 3
# A seed shuffles this list, so a run with other faults has another schedule.
faults=kill_node,kill_two_nodes,kill_all_nodes,restart_node,pause_node,pause_two_nodes,pause_all_nodes
faults+=,isolate_node,isolate_node_one_way,cut_link,isolate_all_nodes,slow_disk,full_disk,torn_log_tail
faults+=,corrupt_file,wiped_disk,old_disk,old_disk_from_last_run,wiped_disk_with_lagging_replica
faults+=,old_disk_with_lagging_replica,evict,deploy,rolling_deploy,kill_worker,pause_worker
faults+=,pause_all_workers,provider_outage,provider_throttling,ambiguous_calls,late_effects

mkdir -p "$output_directory"
for _ in $(seq "$(taskset -c "$cores" nproc)"); do
  taskset -c "$cores" sh -c "while kill -0 $$; do :; done" >/dev/null 2>&1 &
done
run_ids=()
for seed in "$@"; do
  taskset -c "$cores" "$distribution/bin/surety" chaos --seed "$seed" --duration 120s --faults "$faults" \
    --data "$output_directory" --report "$output_directory/$seed.json" >"$output_directory/$seed.log" 2>&1 &
  run_ids+=($!)
done
status=0
for run_id in "${run_ids[@]}"; do
  wait "$run_id" || status=1
done
exit "$status"
