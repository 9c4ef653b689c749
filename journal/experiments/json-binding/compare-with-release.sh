#!/usr/bin/env bash
# Compares this build's binding with a release's, on the classes of GeneratedClassTest.
# Usage: compare-with-release.sh RELEASE_LIB_DIRECTORY SDK_TARGET_DIRECTORY SEED...
set -euo pipefail
lib=$1 target=$2
shift 2
for seed in "$@"; do
  work=$(mktemp -d)
  shared=$(printf '%s:' "$lib"/jackson-*.jar)$target/test-classes:$work
  old=$lib/surety-sdk.jar:$shared new=$target/classes:$shared
  run_java() { java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Duser.timezone="$1" -cp "$2" "dev.surety.sdk.json.$3" "${@:4}"; }
  count_differences() { awk 'NR == FNR { lines[FNR] = $0; next } FNR > skip && lines[FNR] != $0 { count++ } END { print count + 0 }' skip="${3:-1}" "$work/$1" "$work/$2"; }
  javac -nowarn -cp "$new" -d "$work" "$(dirname "$0")/ReleaseComparison.java"
  run_java GMT "$new" ReleaseComparison generate "$work" "$seed"
  javac -J-XX:+UseSerialGC -cp "$new" "$work"/*.java
  for writer in old new; do
    run_java GMT "${!writer}" ReleaseComparison payloads >"$work/$writer.payloads"
    run_java GMT+14 "${!writer}" GeneratedValueProcess write "$work/$writer" Generated{0..299}
    for reader in old new; do
      run_java GMT-12 "${!reader}" GeneratedValueProcess read "$work/$writer.$reader" "$work/$writer"
    done
  done
  echo "seed=$seed writes=$(($(wc -l <"$work/new") - 1))" \
    "old_refused=$(grep -cP '\t\t' "$work/old") old_changed_or_unreadable=$(count_differences old old.old)" \
    "new_refused=$(grep -cP '\t\t' "$work/new") new_changed_or_unreadable=$(count_differences new new.new)" \
    "newly_refused=$(paste "$work/old" "$work/new" | awk -F'\t' 'NR > 1 && $3 != "" && $7 == ""' | wc -l)" \
    "old_read_differently_by_new=$(count_differences old.old old.new)" \
    "new_changed_by_old_reader=$(count_differences new new.old)" \
    "other_payloads=$(count_differences old.payloads new.payloads 0)"
  rm -r "$work"
done
