# Functions for the membership runs, which source this file on each machine.
# Variables: DISTRIBUTION, WORK_DIRECTORY, and HOSTS, the five server hosts, of which the first three create the cluster.
# Members: run_load 60000 5000x50 5000x170 check. The fourth node starts at 90 s and the fifth at 120 s; the first is drained at 150 s, the second killed at 185 s.
# Large replica: start_node HOST --partitions 1 on three hosts, fill_stream 9600, start a fourth, run_load 60000 417x380 check, and kill a follower after 40 s.
read -r -a hosts <<<"$HOSTS"
surety=$DISTRIBUTION/bin/surety
source_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
urls=$(printf 'http://%s:7400,' "${hosts[@]}")
export SURETY_NODES=${urls%,} SURETY_TOKEN_FILE=$WORK_DIRECTORY/token
mkdir -p "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY"
echo membership-experiment-token-0123456789 >token
ulimit -n "$(ulimit -Hn)"

sleep_until() { while (($(date +%s) < $1)); do sleep 0.05; done; }

start_mock() {
  "$surety" mock-providers --host 0.0.0.0 >mock.log 2>&1 &
  echo $! >mock.pid
}

# Arguments: HOST NODE_OPTION...
start_node() {
  local host=$1
  shift
  printf 'providers:\n  instant: {connector: http, url: "http://127.0.0.1:9001/instant/effects", call_timeout: 2s, contract: {key_retention: 5m}}\n' >providers.yaml
  date '+%T start node'
  "$surety" node --id "$host" --data data --listen 0.0.0.0:7400 --advertise-url "http://$host:7400" --peer-listen 0.0.0.0:7420 --allow-plaintext \
    --peers "$(printf '%s\n' "${hosts[@]:0:3}" "$host" | sort -u | sed 's/.*/&=&:7420/' | paste -sd,)" \
    --token-file token --config providers.yaml --replace-after 15s "$@" >node.log 2>&1 &
  echo $! >node.pid
  "$surety" worker --nodes "http://$host:7400" --token-file token --processors "$DISTRIBUTION/examples/surety-examples.jar" >worker.log 2>&1 &
  echo $! >worker.pid
}

kill_node() { date '+%T kill node'; kill -KILL $(cat node.pid worker.pid) && rm node.pid worker.pid; }

remove_processes() { kill -KILL $(cat ./*.pid); sleep 1; rm -rf data ./*.pid; }

# Arguments: STREAM_COUNT STEP...
run_load() {
  "$JAVA_HOME/bin/javac" -proc:none -cp "$DISTRIBUTION/lib/*" -d classes "$source_directory/../scale/ScaleDriver.java" &&
    "$JAVA_HOME/bin/java" -cp "classes:$DISTRIBUTION/lib/*" dev.surety.harness.check.ScaleDriver "$SURETY_NODES" token "$@"
}

# Argument: MEBIBYTES
fill_stream() {
  echo "{\"token\":\"$(cat token)\",\"nodes\":[{\"url\":\"http://${hosts[0]}:7400\"}]}" >cluster.json
  "$JAVA_HOME/bin/java" -cp "$DISTRIBUTION/lib/*" "-Dmebibytes=$1" "$source_directory/Breadth.java" . fill
}

# Prints each change of the nodes' replica and leader counts. Arguments: HOST SECONDS
watch_members() {
  python3 -u - "$@" <<'END'
import json, sys, time, urllib.request
request = urllib.request.Request(f"http://{sys.argv[1]}:7400/v1/cluster", headers={"Authorization": "Bearer " + open("token").read().strip()})
previous, deadline = None, time.time() + int(sys.argv[2])
while time.time() < deadline:
    try:
        cluster = json.load(urllib.request.urlopen(request))
        line = " ".join(f"{node['id']}={node['replica_count']}/{node['leader_count']}" for node in cluster["nodes"])
        line += " moving" * any(partition["moving_to"] for partition in cluster["partitions"])
    except OSError as error:
        line = str(error)
    if line != previous:
        print(time.strftime("%T"), line)
    previous = line
    time.sleep(0.5)
END
}
