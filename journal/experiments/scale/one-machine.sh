#!/usr/bin/env bash
# Runs `bench scale` on one machine, with each node and its worker on their own cores.
# Usage: one-machine.sh DISTRIBUTION OUTPUT_DIRECTORY "CORES_OF_NODE..." SCALE_OPTION...
# Every JVM is sized for JVM_CORES, so a node with fewer cores acts as a slower machine of that size.
# The mocks and one generator for every three nodes get LOAD_CORES, and the first node also gets FIRST_NODE_JAVA_OPTS.
set -u
surety=$1/bin/surety processors=$1/examples/surety-examples.jar
read -r -a node_cores <<<"$3"
mkdir "$2" && cd "$2" || exit
shift 3
ulimit -n "$(ulimit -Hn)"
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf data-* surety-providers*.log' EXIT
echo scale-experiment-token-0123456789abcdef >token
java_options=-XX:ActiveProcessorCount=${JVM_CORES:-4}
load_options="-XX:ActiveProcessorCount=2 -Djava.io.tmpdir=."
extra_options=${FIRST_NODE_JAVA_OPTS:-}
first_index=${FIRST_INDEX:-10} # An index is the last two digits of a node's ports.
mapfile -t indexes < <(seq "$first_index" $((first_index + ${#node_cores[@]} - 1)))

format_nodes() { printf '%s\n' "${indexes[@]}" | sed "s|.*|$1|" | paste -sd,; }

"$surety" worker --prepare --processors "$processors" >/dev/null
for index in "${indexes[@]}"; do
  SURETY_JAVA_OPTS=$load_options taskset -c "$LOAD_CORES" "$surety" mock-providers --port "90$index" >"mock-$index.log" 2>&1 &
done
for index in "${indexes[@]}"; do
  pinned=(taskset -c "${node_cores[index - first_index]}" "$surety")
  curl --silent --retry 10 --retry-connrefused "http://127.0.0.1:90$index/control/configuration" >"providers-$index.yaml"
  SURETY_JAVA_OPTS="$java_options $extra_options" "${pinned[@]}" node --id "n$index" --data "data-$index" --listen "127.0.0.1:74$index" \
    --peer-listen "127.0.0.1:75$index" --peers "$(format_nodes 'n&=127.0.0.1:75&')" --token-file token \
    --config "providers-$index.yaml" >"node-$index.log" 2>&1 &
  SURETY_JAVA_OPTS=$java_options "${pinned[@]}" worker --nodes "http://127.0.0.1:74$index" --token-file token \
    --processors "$processors" >"worker-$index.log" 2>&1 &
  extra_options=
done
for index in "${indexes[@]}"; do
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null "http://127.0.0.1:74$index/health/ready" || exit
done
generator_count=$((${#indexes[@]} / 3)) start_time=$(date -u -d '6 seconds' +%FT%TZ) generator_pids=()
for ((index = 0; index < generator_count; index++)); do
  SURETY_JAVA_OPTS=$load_options taskset -c "$LOAD_CORES" "$surety" bench scale --url "$(format_nodes 'http://127.0.0.1:74&')" --mocks "$(format_nodes 'http://127.0.0.1:90&')" \
    --token-file token --start-at "$start_time" --generators "$generator_count" --index "$index" --report "part-$index.json" "$@" >"generator-$index.log" 2>&1 &
  generator_pids+=($!)
done
wait "${generator_pids[@]}"
"$surety" bench scale-merge part-*.json | tail -1
