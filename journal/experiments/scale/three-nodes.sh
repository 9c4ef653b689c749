# Sourced by a script whose first arguments are DISTRIBUTION and OUTPUT_DIRECTORY. Uses cores 0 to 15.
# Starts three nodes, a worker, and 60 s of $events_per_second to $host_count addresses.
# Defines start_node, peers, first_pid (of the first node) and driver_pid.
set -u
distribution=$1 driver=$(realpath "$(dirname "$0")/ScaleDriver.java")
mkdir "$2" && cd "$2" || exit
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf data-* surety-providers*.log' EXIT
echo scale-experiment-token-0123456789abcdef >token
peers=n0=127.0.0.1:7510,n1=127.0.0.1:7511,n2=127.0.0.1:7512

start_node() {
  local index=$1 host=127.0.0.$(($1 + 1))
  SURETY_JAVA_OPTS=-XX:ActiveProcessorCount=8 taskset -c "$((3 * index))-$((3 * index + 2))" "$distribution/bin/surety" node --id "n$index" \
    --data "data-$index" --listen "$host:7410" --peer-listen "127.0.0.1:751$index" --peers "$2" --token-file token \
    --config "providers-$index.yaml" >"node-$index.log" 2>&1 &
}

taskset -pc 12-15 $$ >/dev/null
for ((index = 0; index < host_count; index++)); do
  SURETY_JAVA_OPTS=-Djava.io.tmpdir=. "$distribution/bin/surety" mock-providers --host "127.0.0.$((index + 1))" >"mock-$index.log" 2>&1 &
  curl --silent --retry 10 --retry-connrefused http://127.0.0.1:9001/control/configuration >"providers-$index.yaml"
done
for index in 2 1 0; do start_node "$index" "$peers"; done
first_pid=$!
"$distribution/bin/surety" worker --nodes http://127.0.0.2:7410 --token-file token --processors "$distribution/examples/surety-examples.jar" >worker.log 2>&1 &
"$JAVA_HOME/bin/javac" -proc:none -cp "$distribution/lib/*" -d classes "$driver"
curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null http://127.0.0.1:7410/health/ready || exit
"$JAVA_HOME/bin/java" -Djava.io.tmpdir=. -cp "classes:$distribution/lib/*" dev.surety.harness.check.ScaleDriver \
  "$(seq -s, -f 'http://127.0.0.%g:7410' "$host_count")" token 60000 "${events_per_second}x60" check 2>driver.log &
driver_pid=$!
