# The phases of bin/test, which sets core_count and SURETY_SEED.

# Each list starts with its longest phases. Every Maven module with unit tests is a phase.
slow_phases=(processes audit mutants package "${sdks[@]/#/sdk-}" console console-firefox lint vendor-sdks deployment format repro)
unit_phases=(node simulation raft core)
for pom in "$repository_root"/*/pom.xml; do
  module=$(basename "${pom%/*}")
  if [[ -d ${pom%/*}/src/test/java && " ${unit_phases[*]} " != *" $module "* ]]; then
    unit_phases+=("$module")
  fi
done

# Takes the Debian package, and other names of its command.
install_tool() {
  local package=$1
  if command -v "$@" >/dev/null; then return; fi
  if ! command -v apt-get >/dev/null; then
    echo "surety: the tests need $package; install it" >&2
    exit 1
  fi
  run_as_root "apt-get update -q && DEBIAN_FRONTEND=noninteractive apt-get install -q -y $package"
}

run_as_root() {
  if ((EUID == 0)); then sh -c "$1"; else sudo sh -c "$1"; fi
}

# Installing Debian's package would also start a Prometheus server.
unpack_promtool() {
  local directory=$repository_root/target/prometheus
  if command -v promtool >/dev/null || [[ -x $directory/usr/bin/promtool ]]; then return; fi
  mkdir -p "$directory"
  (
    cd "$directory"
    apt-get download -q prometheus || { run_as_root 'apt-get update -q' && apt-get download -q prometheus; }
    dpkg-deb --extract prometheus_*.deb .
  )
}

install_tools() {
  if ! command -v npm >/dev/null; then
    echo "surety: the tests need Node.js 20 or newer, with npm" >&2
    exit 1
  fi
  npm ci
  # These variables can name a browser's executable.
  [[ -n ${SURETY_BROWSER:-} ]] || install_tool chromium chromium-browser google-chrome
  [[ -n ${SURETY_FIREFOX:-} ]] || install_tool firefox-esr firefox
  for tool in python3 black flake8 openssl gcc sqlite3 jq; do install_tool "$tool"; done
  unpack_promtool
}

# Takes a variable, a command and its conda-forge package. Sets the variable to the command's path.
# Without the command its tests are skipped, except in CI.
install_optional_tool() {
  local variable=$1 name=$2 package=$3 prefix=$repository_root/target/$2
  export "$variable=${!variable:-$(command -v "$name" || true)}"
  if [[ -n ${!variable} ]]; then return; fi
  if [[ ! -x $prefix/bin/$name ]] && command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$package"
  fi
  if [[ -x $prefix/bin/$name ]]; then
    export "$variable=$prefix/bin/$name"
  else
    echo "surety: skipping the tests that need $name; install it or micromamba" >&2
    [[ -z ${CI:-} ]]
  fi
}

install_s3_server() {
  install_optional_tool SURETY_SEAWEEDFS weed seaweedfs=4.18
}

test_deployment() {
  install_optional_tool SURETY_HELM helm kubernetes-helm=4.2
  PATH=$PATH:$repository_root/target/prometheus/usr/bin
  npm run test:deployment
}

# Concurrent downloads corrupt Maven's cache, so this fetches what the test phases use offline.
# Surefire resolves its JUnit provider only when it has a test to run.
resolve_test_plugins() {
  run_maven --projects sdk --also-make "${no_compilation[@]}" compile surefire:test \
    org.apache.maven.plugins:maven-failsafe-plugin:3.5.4:integration-test \
    -Dtest=JsonRoundTripTest -Dgroups=no-such-tag -Dsurefire.failIfNoSpecifiedTests=false
}

# Maven finds other modules' classes only after its compile phase. These make that write nothing.
no_compilation=(-Dmaven.main.skip -Dmaven.resources.skip -Dprotoc.skip)

# Takes the module, and conditions of find that select among its test classes.
run_unit_tests() {
  local module=$1 classes
  shift
  classes=$(cd "$module/src/test/java" && find . -name '*Test.java' "$@" | cut -c 3- | paste -sd , -)
  : "${classes:?module $module has no matching test class}"
  run_maven --offline --projects "$module" --also-make "${no_compilation[@]}" compile surefire:test \
    "-Dtest=$classes" -Dsurefire.failIfNoSpecifiedTests=false "-Dtest.seed=$SURETY_SEED"
}

# Tests in virtual time use every core, and must not delay those with real timeouts.
lower_priority() {
  renice -n 15 -p "$(exec sh -c 'echo $PPID')" >/dev/null
}

# Sets work_directory, whose sources/ is like a fresh clone. The end of the phase deletes it.
copy_sources() {
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  mkdir "$work_directory/sources"
  tar -cf - --exclude .git --exclude target --exclude node_modules --exclude .jqwik-database . |
    tar -xf - -C "$work_directory/sources"
}

# The lint runs in the compiler, so it would skip classes that exist.
run_lint() {
  copy_sources
  repository_root=$work_directory/sources
  run_maven --offline --threads "$((core_count / 12 + 1))" --fail-at-end -Plint test-compile
}

# Follows docs/getting-started.md, and deletes the sources before the demo.
test_package() {
  copy_sources
  mkdir "$work_directory/installation"
  local archive
  archive=$("$work_directory/sources/bin/package")
  tar -xzf "$archive" -C "$work_directory/installation"
  rm -rf "$work_directory/sources"
  cd "$work_directory"
  installation/surety-*/bin/surety demo
  "$repository_root/bin/check-links" installation/surety-*
  # Maven would copy this build of the SDK into the user's local repository.
  find_java_home javac
  "$java_home/bin/javac" --release 21 -proc:none -d starter-classes -cp "$(echo installation/surety-*/lib)/*" \
    installation/surety-*/examples/billing/src/main/java/com/example/*.java
}

# Takes languages, and sets SURETY_HOME to a copy of the distribution that has their SDKs.
# An SDK's build writes among the sources, which other phases are reading.
build_sdks() {
  local language
  copy_sources
  export SURETY_HOME=$work_directory/surety
  cp -Rp cli/target/surety "$SURETY_HOME"
  for language; do
    "$work_directory/sources/sdks/$language/build" "$SURETY_HOME/sdks/$language"
  done
}

# Takes the language.
test_sdk() {
  build_sdks "$1"
  "$work_directory/sources/sdks/$1/test"
}

run_audit() {
  build_sdks python typescript
  PATH=$(sdks/python/install-tools):$PATH
  local options=(--distribution "$SURETY_HOME" --seed "$SURETY_SEED" --port 11500 --self-test)
  audit/run.py ledger --duration 45 "${options[@]}"
  audit/run.py lifecycle --sdks python,typescript,java "${options[@]}"
}

# The scripts use the SDKs in the distribution. Ports from 12000 on belong to other tests.
run_scripts() {
  local language
  for language in "${sdks[@]}"; do "sdks/$language/build" "cli/target/surety/sdks/$language"; done
  sdks/python/install-tools
  repro/run.py --listed --port 10000 --jobs "$((core_count > 32 ? 8 : core_count / 5 + 1))"
}

check_format() {
  local status=0
  npm run check || status=1
  black --check --quiet --diff --line-length 120 audit repro || status=1
  flake8 audit repro || status=1
  run_maven --offline spotless:check --fail-at-end || status=1
  return "$status"
}

execute_phase() {
  case $1 in
    compile)
      run_maven --threads "$((core_count / 6 + 1))" test-compile
      resolve_test_plugins
      ;;
    build)
      rm -rf ./*/target target/build.incomplete
      # This downloads the linters. The lint and format phases report the result.
      run_maven --projects test-support -Plint compile >/dev/null || true
      run_maven --projects test-support spotless:check >/dev/null || true
      run_maven --threads "$((core_count / 6 + 1))" -DskipTests verify
      resolve_test_plugins
      ;;
    tools) install_tools ;;
    format) check_format ;;
    lint) lower_priority; run_lint ;;
    processes)
      run_maven --offline --projects cli --also-make "${no_compilation[@]}" compile \
        org.apache.maven.plugins:maven-failsafe-plugin:3.5.4:{integration-test,verify} \
        "-Dtest.seed=$SURETY_SEED"
      ;;
    repro) run_scripts ;;
    console) npm run test:console ;;
    console-firefox) npm run test:console:firefox ;;
    vendor-sdks) npm run test:vendor-sdks ;;
    audit) run_audit ;;
    deployment) test_deployment ;;
    package) test_package ;;
    sdk-*) test_sdk "${1#sdk-}" ;;
    mutants)
      lower_priority
      run_unit_tests simulation -name '*MutantTest.java'
      run_unit_tests archive -name '*MutantTest.java'
      ;;
    archive) install_s3_server; run_unit_tests archive ! -name '*MutantTest.java' ;;
    simulation) lower_priority; run_unit_tests simulation ! -name '*MutantTest.java' ;;
    core) lower_priority; run_unit_tests core ;;
    *) run_unit_tests "$1" ;;
  esac
}
