#!/usr/bin/env bash
# Makes the first of three nodes share one core with busy loops, from 15 s into a load of 60 s.
# Prints the append latency of each 5 s, and the checker's verdict. Uses cores 0 to 15.
# Usage: starve-node.sh DISTRIBUTION OUTPUT_DIRECTORY EVENTS_PER_SECOND BUSY_LOOP_COUNT
host_count=3 events_per_second=$3
source "$(dirname "$0")/three-nodes.sh"
sleep 15
taskset -apc 0 "$first_pid" >/dev/null
for _ in $(seq "$4"); do timeout 50 taskset -c 0 sha256sum /dev/zero & done
wait "$driver_pid"
