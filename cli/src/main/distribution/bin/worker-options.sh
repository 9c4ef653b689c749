# Sourced by the launcher. Sets class_path, main_class and options for a worker, and maintains its
# AOT cache. The JVM checks each cached user class against the jar, so the cache outlives a deploy.
# See journal/worker-startup.md.
source "$surety_home/bin/cache-directory.sh"
worker_jars=()
class_path=
for library in surety-worker surety-sdk surety-protocol protobuf-java jackson-core jackson-databind \
  jackson-annotations jackson-datatype-jsr310 jackson-datatype-jdk8 asm \
  netty-{common,buffer,transport,codec-base,handler,tcnative-classes} \
  netty-tcnative-boringssl-static-{linux,osx}-{x86_64,aarch_64}; do
  worker_jars+=("$surety_home/lib/$library.jar")
  class_path+=${class_path:+:}$surety_home/lib/$library.jar
done
main_class=dev.surety.worker.WorkerMain
options+=(
  "${portable_cache_options[@]}"
  # An event that exhausts the heap fails by itself.
  -XX:-ExitOnOutOfMemoryError
  -XX:+UseSerialGC -XX:MaxRAMPercentage=67 -XX:ErgoHeapSizeLimit=1g -Xmn64m
)
# A new heap otherwise takes a page fault for every 4 KiB.
[[ $OSTYPE != linux* ]] || options+=(-XX:+UseTransparentHugePages)

# Prints a name that changes with the JDK, the options, and the path, content or time of a runtime jar.
get_cache_name() {
  local checksum
  checksum=$({
    cksum "$java_home/release" "${worker_jars[@]}"
    describe_files "${worker_jars[@]}"
    echo "${options[*]}"
  } | cksum)
  echo "worker-${checksum%% *}.aot"
}

# The JVM rejects a cache that is older than a jar, even if the content is the same.
is_cache_current() {
  local jar
  [[ -r $cache_file ]] || return 1
  for jar in "${worker_jars[@]}"; do
    [[ $jar -nt $cache_file ]] && return 1
  done
  return 0
}

# Takes a niceness and a worker's arguments. Publishes only a complete cache.
build_cache() {
  local directory status=0
  directory=$(mktemp -d "$cache_directory/training.XXXXXX") || return 1
  # SURETY_JAVA_OPTS is left out, because it may name agents, ports and log files.
  nice -n "$1" "$java_home/bin/java" "${options[@]}" "-XX:AOTCacheOutput=$directory/cache" \
    -cp "$class_path" dev.surety.worker.TrainingRun "${@:2}" >"$directory/log" 2>&1 &&
    [[ $cache_file == "$cache_directory/$(get_cache_name)" ]] &&
    publish_cache "$directory/cache" worker 16 || status=1
  ((status == 0)) || mv -f "$directory/log" "$cache_file.log"
  rm -rf "$directory"
  return "$status"
}

build_cache_in_background() {
  # The second run is for a start whose arguments were wrong.
  { build_cache 10 "$@" || build_cache 10; } && rmdir "$cache_file.lock"
}

if [[ ${1:-} == --prepare ]]; then
  shift
  if [[ -z $cache_directory ]]; then
    echo "surety worker: --prepare needs SURETY_CACHE_DIR or HOME" >&2
    exit 2
  fi
  (umask 022 && mkdir -p "$cache_directory")
  cache_file=$cache_directory/$(get_cache_name)
  if { (($# > 0)) || ! is_cache_current; } && ! build_cache 0 "$@"; then
    echo "surety worker: cannot build the start-up cache. See $cache_file.log" >&2
    grep -m 1 '^Exception' "$cache_file.log" >&2
    exit 1
  fi
  echo "$cache_file"
  exit 0
fi

if [[ -n $cache_directory && $* == *--nodes* ]]; then
  cache_file=$cache_directory/$(get_cache_name)
  if is_cache_current; then
    if is_cache_trusted; then
      options+=("-XX:AOTCache=$cache_file")
    fi
  elif lock_cache; then
    (build_cache_in_background "$@" </dev/null >/dev/null 2>&1 &)
  fi
fi

# The optimizing compiler costs seconds of CPU while every stream waits for a new worker. For
# processors that compute a lot, SURETY_JAVA_OPTS=-XX:TieredStopAtLevel=4 turns it on.
options+=(-XX:TieredStopAtLevel=1)
# The profiles in the cache would queue every method of the training run ahead of the hot ones.
options+=(-XX:-AOTReplayTraining)
# Interpreted code makes an event far more expensive, so every compiler thread starts at once.
options+=(-XX:-UseDynamicNumberOfCompilerThreads)

# Appended, so that the cache stays valid, and only if needed, so that no other start searches them.
if [[ " $*" == *" --otlp-endpoint"* ]]; then
  for library in "$surety_home"/lib/{surety-tracing,opentelemetry-*}.jar; do
    class_path+=:$library
  done
fi
