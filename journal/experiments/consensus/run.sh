#!/usr/bin/env bash
# Usage: run.sh DISTRIBUTION RELEASE_DISTRIBUTION MICRORAFT_JAR WORK_DIRECTORY BASE_PORT [RUN_COUNT]
# Measures the engines alternately. JAVA_HOME names a JDK 25.
set -euo pipefail
sources=$(dirname "$(realpath "$0")")
work=$4
current_path="$work/current:$1/lib/*:$3"
release_path="$work/release:$2/lib/*"
mkdir -p "$work/current" "$work/release"
"$JAVA_HOME/bin/javac" -proc:none -cp "$current_path" -d "$work/current" "$sources"/*.java
# The release's openLog takes a list.
sed 's/KnownVoters.of//' "$sources/SuretyEngine.java" >"$work/SuretyEngine.java"
"$JAVA_HOME/bin/javac" -proc:none -cp "$release_path" -d "$work/release" "$sources/BenchNode.java" "$work/SuretyEngine.java"
echo '<configuration><root level="OFF"/></configuration>' >"$work/logback.xml"
common=("$work/data" "$5" "$JAVA_HOME/bin/java" -Xms1g -Xmx1g --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow "-Dlogback.configurationFile=$work/logback.xml")

measure_engine() {
  python3 "$sources/measure.py" "$1" "${common[@]}" "${@:2}" || echo "$1 failed" >&2
}

for _ in $(seq "${6:-3}"); do
  measure_engine microraft-deferred -cp "$current_path" -Dsync=DEFERRED MicroRaftEngine
  measure_engine core -cp "$current_path" SuretyEngine
  measure_engine jraft -cp "$release_path" SuretyEngine
  measure_engine microraft-blocking -cp "$current_path" -Dsync=BLOCKING MicroRaftEngine
done
