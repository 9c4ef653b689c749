#!/usr/bin/env bash
# Adds a fourth node to three on one machine under 5,000 events/s, and later stops the first with SIGTERM.
# Prints the append latency of each 5 s, and the checker's verdict. Uses cores 0 to 15.
# Usage: add-node.sh DISTRIBUTION OUTPUT_DIRECTORY
host_count=4 events_per_second=5000
source "$(dirname "$0")/three-nodes.sh"
sleep 20
start_node 3 "$peers,n3=127.0.0.1:7513"
sleep 35
kill "$first_pid"
wait "$driver_pid"
