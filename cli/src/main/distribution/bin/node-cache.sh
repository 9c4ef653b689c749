# Sourced by the launcher for a node without the cache of `node --prepare`. The first start lists the
# classes that it loads, and archives them for later starts. See journal/node-startup.md.
source "$surety_home/bin/cache-directory.sh"

# Waits until the node has run its partitions for 5 s. Fails if it exits.
wait_for_class_list() {
  local serving_seconds=0
  while ((serving_seconds < 5)); do
    sleep 1
    kill -0 $$ || return 1
    if grep -q '^dev/surety/core/partition/Partition ' "$class_list"; then
      serving_seconds=$((serving_seconds + 1))
    fi
  done
  # The node goes on writing, so the last line can be incomplete.
  sed '$d' "$class_list" >"$class_list.complete"
}

build_node_cache() {
  # SURETY_JAVA_OPTS is left out, because it may name agents, ports and log files.
  wait_for_class_list &&
    "$java_home/bin/java" "${options[@]}" -XX:+UseG1GC -Xmx2g -Xshare:dump \
      "-XX:SharedClassListFile=$class_list.complete" "-XX:SharedArchiveFile=$cache_file.lock/cache" -cp "$class_path" &&
    publish_cache "$cache_file.lock/cache" node 4 || true
  rm -rf "$cache_file.lock"
}

# The JVM refuses these options beside a user's own cache options.
if [[ -n $cache_directory && ! ${SURETY_JAVA_OPTS:-} =~ AOT|[sS]hare|ClassList ]]; then
  checksum=$({ get_node_cache_inputs && echo "${options[*]}"; } | cksum)
  cache_file=$cache_directory/node-${checksum%% *}.jsa
  class_list=$cache_file.lock/classes
  if [[ -r $cache_file ]]; then
    if is_cache_trusted; then
      # A damaged cache is ignored.
      options+=("-XX:SharedArchiveFile=$cache_file" -XX:+VerifySharedSpaces)
    fi
  elif lock_cache; then
    (build_node_cache </dev/null >/dev/null 2>&1 &)
    options+=("-XX:DumpLoadedClassList=$class_list")
  fi
fi
