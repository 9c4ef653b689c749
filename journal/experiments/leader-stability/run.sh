#!/usr/bin/env bash
# Usage, as root: unshare --net run.sh CLASS_PATH ROUND_TRIP_MS [JVM_OPTION...]
# See journal/leader-stability.md. The class path is 'cli/target/surety/lib/*'.
set -euo pipefail

source_directory=$(dirname "$0")
data_directory=$(mktemp -d)
PYTHONPATH=$source_directory/../audit python3 -B "$source_directory/reflect_packets.py" "$2" &
relay_pid=$!
trap 'kill $relay_pid; rm -r "$data_directory"' EXIT
sleep 0.5
ip address add 192.0.2.1/24 dev delay0
ip link set delay0 up txqueuelen 10000
"$JAVA_HOME/bin/java" -Xmx3g -cp "$1" "${@:3}" "$source_directory/LeaderStability.java" "$data_directory"
