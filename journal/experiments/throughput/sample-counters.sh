#!/usr/bin/env bash
# Usage: sample-counters.sh NODE_PID SECONDS. Prints the growth of a process's counters for each second.
set -euo pipefail
read_counters() {
  grep -E '^(syscr|syscw|write_bytes)' "/proc/$1/io"
  cat "/proc/$1"/task/*/status | awk '/ctxt_switches/ { sum += $2 } END { print "context_switches:", sum }'
  awk '{ print "cpu_ms:", ($14 + $15) * 10; print "kernel_ms:", $15 * 10 }' "/proc/$1/stat"
  awk '$1 == "lo:" { print "machine_loopback_bytes:", $2; print "machine_loopback_packets:", $3 }' /proc/net/dev
}
before=$(read_counters "$1")
sleep "$2"
paste <(echo "$before") <(read_counters "$1") | awk -v seconds="$2" '{ printf "%s %.0f\n", $1, ($4 - $2) / seconds }'
