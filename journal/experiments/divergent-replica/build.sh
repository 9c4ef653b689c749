#!/usr/bin/env bash
# usage: build.sh CHECKOUT OUTPUT_DIRECTORY
# Copies a built distribution, and patches it: the scrub compares every 100 ms and logs each comparison,
# and -Dapplies=true makes a follower apply the entries instead of installing the leader's changes.
set -euo pipefail
output_directory=$2
java_bin=${JAVA_HOME:?must name JDK 25}/bin
rm -rf "$output_directory" && cp -a "$1/cli/target/surety" "$output_directory"
patch_class() {
  local module=$1 name=$2 edit=$3 work_directory
  work_directory=$(mktemp -d)
  sed -E "$edit" "$(find "$checkout/$module/src/main" -name "$name.java")" >"$work_directory/$name.java"
  "$java_bin/javac" -proc:none -nowarn -cp "$output_directory/lib/*:$(find ~/.m2 -name 'jspecify*.jar' | head -1)" \
    -d "$work_directory/classes" "$work_directory/$name.java"
  "$java_bin/jar" uf "$output_directory/lib/surety-$module.jar" -C "$work_directory/classes" .
  rm -r "$work_directory"
}
checkout=$1
patch_class node Scrubber 's/ofSeconds\(15\)/ofMillis(100)/; s/PAUSE_FACTOR = 10/PAUSE_FACTOR = 0/; s/= 2 << 20/= 64 << 20/'
patch_class node ReplicaComparison \
  's/^    RangeDigest agreed =/System.err.println("COMPARED " + partition + " " + own.appliedIndex() + " " + votersByDigest.values());\n&/'
patch_class core DeferredEntries \
  's/waitingChanges.addLast\(changes\)/waitingChanges.addLast(Boolean.getBoolean("applies") ? changes.toBuilder().clearChanges().build() : changes)/'
