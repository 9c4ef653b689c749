# Sourced by the scripts in this directory, which set repository_root.
source "$repository_root/cli/src/main/distribution/bin/find-java.sh"

# The languages other than Java. docs/internals/testing.md describes the scripts in sdks/LANGUAGE.
sdks=()
for sdk_script in "$repository_root"/sdks/*/build; do
  sdks+=("$(basename "${sdk_script%/*}")")
done

# Runs Maven on a JDK 25 in the repository's root.
run_maven() {
  find_java_home javac || return
  if ! command -v mvn >/dev/null; then
    echo "surety: building needs Apache Maven (sudo apt-get install maven, or brew install maven)" >&2
    return 1
  fi
  (cd "$repository_root" && JAVA_HOME=$java_home mvn --batch-mode --no-transfer-progress "$@")
}
