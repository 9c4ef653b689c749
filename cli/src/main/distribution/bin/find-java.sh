# Sourced by the launchers. Sets java_home to a Java 25 or later that has the program named by $1.
find_java_home() {
  local program=$1 candidate on_path line
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    [[ -x $candidate/bin/$program && -r $candidate/release ]] || continue
    # The release file gives the version without the cost of starting a JVM.
    while IFS= read -r line; do
      if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
        java_home=$candidate
        return 0
      fi
    done <"$candidate/release"
  done
  cat >&2 <<'MESSAGE'
surety: found no JDK 25 or later in JAVA_HOME, on PATH or in the usual directories. Install one:
  Debian, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  macOS:           brew install openjdk@25
  Elsewhere:       https://adoptium.net/temurin/releases/?version=25
and set JAVA_HOME if it is in another directory.
MESSAGE
  return 1
}
