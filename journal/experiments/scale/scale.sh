# Functions for the runs of `bench scale`, which source this file on each machine.
# Variables: DISTRIBUTION, WORK_DIRECTORY, LOG_DIRECTORY, and HOSTS, the hosts of the nodes.
read -r -a hosts <<<"$HOSTS"
surety=$DISTRIBUTION/bin/surety
mkdir -p "$WORK_DIRECTORY" "$LOG_DIRECTORY" && cd "$WORK_DIRECTORY"
echo scale-experiment-token-0123456789abcdef >token
ulimit -n "$(ulimit -Hn)"

sleep_until() { while (($(date +%s) < $1)); do sleep 0.2; done; }

format_hosts() { printf '%s\n' "${hosts[@]}" | sed "s|.*|$1|" | paste -sd,; }

# Argument: HOST
start_worker() {
  "$surety" worker --nodes "http://$1:7400" --token-file token --processors "$DISTRIBUTION/examples/surety-examples.jar" >>"$LOG_DIRECTORY/worker.log" 2>&1 &
  echo $! >worker.pid
}

# Arguments: HOST NODE_OPTION...
start_machine() {
  "$surety" worker --prepare --processors "$DISTRIBUTION/examples/surety-examples.jar"
  "$surety" mock-providers --host 0.0.0.0 --port 9001 >"$LOG_DIRECTORY/mock.log" 2>&1 &
  echo $! >mock.pid
  curl --silent --retry 10 --retry-connrefused http://127.0.0.1:9001/control/configuration >providers.yaml
  "$surety" node --id "$1" --data data --listen 0.0.0.0:7400 --advertise-url "http://$1:7400" --peer-listen 0.0.0.0:7420 --allow-plaintext \
    --peers "$(format_hosts '&=&:7420')" --token-file token --config providers.yaml "${@:2}" >"$LOG_DIRECTORY/node.log" 2>&1 &
  echo $! >node.pid
  start_worker "$1"
}

kill_node() { kill -KILL $(cat node.pid worker.pid) && rm node.pid worker.pid; }

# Argument: HOST
replace_worker() { kill -KILL "$(cat worker.pid)" && start_worker "$1"; }

remove_processes() { kill -KILL $(cat ./*.pid); sleep 1; rm -rf data ./*.pid; }

# Arguments: GENERATOR_COUNT INDEX START_EPOCH_SECONDS OPTION...
run_generator() {
  "$surety" bench scale --url "$(format_hosts 'http://&:7400')" --mocks "$(format_hosts 'http://&:9001')" --token-file token \
    --generators "$1" --index "$2" --start-at "$(date -u -d "@$3" +%FT%TZ)" --report "$LOG_DIRECTORY/part.json" "${@:4}" >"$LOG_DIRECTORY/generator.log" 2>&1 &
  echo $! >generator.pid
}
