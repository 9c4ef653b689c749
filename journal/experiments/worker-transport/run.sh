#!/usr/bin/env bash
# Prints the milliseconds from spawn to first message, for each transport with and without an AOT cache.
set -euo pipefail
cd "$(dirname "$0")"
mvn -q -B dependency:copy-dependencies -DoutputDirectory=target/lib
"$JAVA_HOME/bin/javac" -cp 'target/lib/*' -d target/classes Transport.java
"$JAVA_HOME/bin/jar" -cf target/lib/transport.jar -C target/classes .
run_variants() { "$JAVA_HOME/bin/java" -cp 'target/lib/*' Transport "$@"; }
run_variants 1 '-XX:AOTCacheOutput=target/grpc.aot GrpcClient' '-XX:AOTCacheOutput=target/upgrade.aot UpgradeClient' >/dev/null
run_variants 9 GrpcClient UpgradeClient '-XX:AOTCache=target/grpc.aot GrpcClient' '-XX:AOTCache=target/upgrade.aot UpgradeClient'
