#!/usr/bin/env bash
# Runs the CLI and the three clients through nginx with its default settings. The proxy variables name
# a closed port. Takes a distribution with both SDKs, and a directory with only the TypeScript SDK installed.
# Uses ports 25000 to 25299.
# nginx, node and a python3 with the SDK's dependencies must be on the path.
set -u
here=$(cd "$(dirname "$0")" && pwd) home=$1 work=$2
surety=$home/bin/surety
cd "$work"
export {http,https,all}_proxy=http://127.0.0.1:25299 {HTTP,HTTPS,ALL}_PROXY=http://127.0.0.1:25299
unset no_proxy NO_PROXY
cat >nginx.conf <<END
daemon off; user root; pid $work/nginx.pid; error_log $work/nginx.log; events {}
http {
  access_log $work/access.log;
  $(for kind in client_body proxy fastcgi uwsgi scgi; do echo "${kind}_temp_path $work/$kind;"; done)
  upstream nodes { server 127.0.0.1:25000; server 127.0.0.1:25001; server 127.0.0.1:25002; }
  server { listen 127.0.0.1:25200; location / { proxy_pass http://nodes; } }
  server { listen 127.0.0.1:25201; location / { proxy_pass http://127.0.0.1:25210; } }
}
END
nginx -e "$work/nginx.log" -c "$work/nginx.conf" &
"$surety" cluster up --data cluster --port 25000 --workers 1 >cluster.log 2>&1 &
trap 'kill $(jobs -p); wait' EXIT
until [[ -e cluster/cluster.json ]]; do sleep 1; done
export SURETY_NODES=http://127.0.0.1:25200 SURETY_TOKEN_FILE=$work/cluster/token

run_check() { if "${@:2}" >output 2>&1; then echo "pass: $1: $(tail -n 1 output | cut -c 1-120)"; else echo "FAIL: $1: $(tail -n 5 output)"; fi; }
echo '{"id":"1","type":"charge.requested","data":{"target":"c","amount_cents":5,"currency":"usd"}}' >charge.json
for index in $(seq 300); do printf '{"id":"%s","type":"t","data":"%030000d"}\n' "$index" 0; done >large.json
for stream in plain 'a/b c+é%2F' a//b; do run_check "append to $stream" "$surety" append "$stream" charge.json --wait settled; done
run_check "append 9 MB" "$surety" append large large.json
run_check "import 9 MB" "$surety" import imported large.json
for command in 'read large' 'streams list' 'obligations list' outcomes 'cluster status' 'providers list' 'providers pause chat' 'processors list' 'tokens list' 'archive status'; do
  run_check "$command" "$surety" $command
done
run_check "console" curl --noproxy '*' -sSfL -o /dev/null -w '%{url_effective}' "$SURETY_NODES/console"
run_check "worker" timeout 15 "$surety" worker --nodes "$SURETY_NODES" --token-file "$SURETY_TOKEN_FILE" --processors "$home"/examples/*.jar

cp "$here/trial.mjs" .
(run_check TypeScript node trial.mjs) >typescript.txt &
pids=($!)
(mkdir python && cd python && PYTHONPATH=$home/sdks/python/examples/lib run_check Python python3 "$here/trial.py") >python.txt &
pids+=($!)
(mkdir java && cd java && run_check Java "$JAVA_HOME/bin/java" -cp "$home/lib/*" "$here/Trial.java") >java.txt &
wait "${pids[@]}" $!
cat typescript.txt python.txt java.txt

# The node's own URL accepts connections and never answers.
python3 -c 'import socket, time; server = socket.create_server(("127.0.0.1", 25211)); time.sleep(600)' &
"$surety" node --data single --token-file "$SURETY_TOKEN_FILE" --listen 127.0.0.1:25210 --advertise-url http://127.0.0.1:25211 >single.log 2>&1 &
until curl --noproxy '*' -sf http://127.0.0.1:25201/health/ready >/dev/null; do sleep 1; done
SURETY_NODES=http://127.0.0.1:25201 run_check "Java with silent node URLs" "$JAVA_HOME/bin/java" -cp "$home/lib/*" "$here/Trial.java"
