#!/usr/bin/env bash
# Installs the peers into PEERS_DIRECTORY. Requires npm, micromamba and Debian's postgresql and iproute2.
set -euo pipefail
: "${PEERS_DIRECTORY:?set PEERS_DIRECTORY to a scratch directory that the postgres user can read}"
mkdir -p "$PEERS_DIRECTORY" && cd "$PEERS_DIRECTORY"
micromamba create -y -q -p "$PWD/conda" -c conda-forge nodejs=24
echo '{"private":true,"type":"module"}' > package.json
npm install --ignore-scripts --no-audit --no-fund --no-package-lock \
  @restatedev/restate-server@1.7.12 @restatedev/restatectl@1.7.12 @restatedev/restate-sdk@1.18.4 \
  @dbos-inc/dbos-sdk@5.3.0 pg@8
