#!/usr/bin/env bash
# Usage: run.sh DISTRIBUTION waits|large|load [off|on|silent]
# Starts three nodes and two workers on the ports from PORT (default 24000), and runs WaitBench against the first node.
set -euo pipefail
here=$(dirname "$0") home=$1 port=${PORT:-24000} work=$(mktemp -d) options=() pids=()
trap 'kill -CONT "${pids[@]}"; kill "${pids[@]}"; wait; rm -rf "$work"' EXIT
"$JAVA_HOME/bin/javac" -cp "$home/lib/*" -d "$work/classes" "$here"/*.java
"$JAVA_HOME/bin/jar" cf "$work/bench.jar" -C "$work/classes" BenchProcessor.class
if [[ ${3:-off} != off ]]; then
  "$JAVA_HOME/bin/java" -cp "$work/classes" WaitBench collector $((port + 200)) &
  pids+=($!) options=(--otlp-endpoint "http://127.0.0.1:$((port + 200))")
  [[ $3 == on ]] || { sleep 2 && kill -STOP $!; }
fi
"$home/bin/surety" cluster up --data "$work/cluster" --port "$port" --archive none --processors "$work/bench.jar" "${options[@]}" >"$work/log" 2>&1 &
pids+=($!)
until grep -q 'is ready' "$work/log"; do kill -0 $! && sleep 0.2 || { cat "$work/log" && exit 1; }; done
"$JAVA_HOME/bin/java" -cp "$work/classes" WaitBench "$2" "$work/cluster" "$(grep -oPm1 'Node: .*:\K\d+' "$work/log")"
if [[ $2 == large ]]; then
  time "$home/bin/surety" timers list --cluster "$work/cluster" --json | wc -l
  time "$home/bin/surety" timers restore --all --cluster "$work/cluster"
fi
grep -h Tracing "$work"/cluster/logs/* | head -3 | cut -c1-300 || true
