#!/usr/bin/env bash
# Usage, from the repository's root after a build: run.sh [JAVA_OPTION...]
# Compares tracing off and on with a core whose calls of the tracing code are removed.
set -euo pipefail
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT
mkdir "$work"/{lib,source,removed}
cp cli/target/surety/lib/*.jar test-support/target/*.jar "$(find ~/.m2 -name 'assertj-core-*.jar' | sort | tail -1)" "$work/lib"
cp -r core/target/test-classes "$work/classes"
remove_code() {
  local file=$(find core/src/main -name "$1.java")
  perl -0pe "$2" "$file" >"$work/source/$1.java"
  ! cmp -s "$file" "$work/source/$1.java"
}
remove_code RequestHandler 's/AppendSpans.startSpans\(.*?;/null;/'
remove_code HostSteps 's/DeliverySpans.startSpans\(.*?;/null;/'
remove_code CallRunner 's/ObligationSpans.startCall\(\s*context.ports\(\),/context.ports().providers().startCall(/'
remove_code PartitionLeader 's/spans\.\w+\(.*?;//g'
remove_code CheckpointApplier 's/trace = EventOutputs.getOutputTrace\(.*?;/trace = TraceContext.getDefaultInstance();/'
remove_code ObligationWriter 's/    inheritTrace\(stream, settledRecord, recorded\);//'
"$JAVA_HOME/bin/javac" -proc:none -cp "$work/lib/*" -d "$work/removed" "$work"/source/*.java
"$JAVA_HOME/bin/javac" -proc:none -cp "$work/classes:$work/lib/*" -d "$work/classes" "$(dirname "$0")/TracingCost.java"
for _ in 1 2 3 4 5; do
  for mode in removed off on; do
    "$JAVA_HOME/bin/java" --sun-misc-unsafe-memory-access=allow -XX:+UseSerialGC -Xmx2g "$@" -cp "$work/$mode:$work/classes:$work/lib/*" dev.surety.core.TracingCost $mode &
  done
  wait
done
