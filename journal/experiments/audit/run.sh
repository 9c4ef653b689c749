#!/usr/bin/env bash
# Runs the audit on hosts that are namespaces of one Linux machine. See journal/audit.md.
# Needs root, `npm ci`, JAVA_HOME, Python 3, iproute2, util-linux, mkfs.ext4 and 20 GB of disk.
# The scenario `faults` uses 10 cores, and the others 6. `clocks` needs Debian's libfaketime.
set -euo pipefail

scenario=${5:-faults}
if [[ $# -lt 4 || $# -gt 5 || ! $scenario =~ ^(faults|membership|clocks)$ ]]; then
  echo "usage: $0 PREVIOUS_DISTRIBUTION CURRENT_DISTRIBUTION NEW_OUTPUT_DIRECTORY FIRST_CORE [faults|membership|clocks]" >&2
  exit 2
fi
driver_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
repository=$driver_directory/../../..

mkdir "$3"
cp -a "$1" "$3/previous"
cp -a "$2" "$3/current"
cp "$driver_directory/delay_relay.py" "$3"
cd "$3"

"$JAVA_HOME/bin/javac" -cp 'previous/lib/*' -d classes "$driver_directory"/recorder/processors/*.java
"$JAVA_HOME/bin/jar" cf processors.jar -C classes .
"$repository/node_modules/.bin/esbuild" --bundle --platform=node --format=esm --log-level=error \
  --outdir=. --out-extension:.js=.mjs \
  "audit=$driver_directory/recorder/src/main.ts" "driver=$driver_directory/main.ts" "filler=$driver_directory/filler.ts" \
  "classify-expiries=$driver_directory/classify-expiries.ts"
(umask 077 && current/bin/surety tokens generate >token)

# The driver's namespaces contain every interface, route, mount and process, so all end with it.
ulimit -n "$(ulimit -Hn)"
FIRST_CORE=$4 SCENARIO=$scenario exec unshare --net --pid --mount-proc --kill-child node driver.mjs
