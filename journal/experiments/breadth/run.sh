#!/usr/bin/env bash
# Arguments: DISTRIBUTION WORK_DIRECTORY CASE[,CASE...]...  Each argument's cases share one new local cluster.
# The sizing guide has: small,large state history obligations processors singles,tails flood state-readers effects timers
set -u
distribution=$1 work_directory=$2
shift 2
classes=$work_directory/classes
mkdir -p "$classes"
"$JAVA_HOME/bin/javac" -proc:none -cp "$distribution/lib/*" -d "$classes" "$(dirname "$0")"/*.java || exit
for version in 1 2; do
  (cd "$classes" && "$JAVA_HOME/bin/jar" cf "v$version.jar" $(ls Processors*.class | grep -v "HistoryV$((3 - version))"))
done
ulimit -n "$(ulimit -Hn)"
for cases in "$@"; do
  cluster=$work_directory/cluster
  rm -rf "$cluster"
  "$distribution/bin/surety" cluster up --data "$cluster" --port "${PORT:-7400}" >"$work_directory/cluster.log" 2>&1 &
  cluster_pid=$!
  until [[ -f $cluster/cluster.json ]]; do kill -0 $cluster_pid || exit; sleep 0.2; done
  "$JAVA_HOME/bin/java" -Xmx4g ${TOOL_OPTIONS:-} -cp "$classes:$distribution/lib/*" "-Dsurety=$distribution/bin/surety" "-Dprocessors=$classes" \
    Breadth "$cluster" ${cases//,/ }
  echo "peak resident MiB:" $(for pid in $(pgrep -P $cluster_pid); do awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status"; done)
  grep -rhE 'WARN|ERROR|OutOfMemory' --include='*.log' "$cluster" | grep -v onnect | cut -c1-200 | tail -n 3
  kill $cluster_pid
  wait $cluster_pid
done
