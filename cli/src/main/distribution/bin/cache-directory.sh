# Sourced by the launcher. The directory of the start-up caches that nodes and workers build by
# themselves is SURETY_CACHE_DIR; an empty value turns them off. The functions use cache_file.
cache_directory=${SURETY_CACHE_DIR-${XDG_CACHE_HOME:-${HOME:+$HOME/.cache}}}
[[ -n ${SURETY_CACHE_DIR+set} || -z $cache_directory ]] || cache_directory+=/surety

# A cache is code. Only this user's or root's is trusted.
is_cache_trusted() {
  [[ -O $cache_file || -n $(find "$cache_file" -user 0) ]]
}

# One process builds at a time. The lock of a build that failed or was killed expires.
lock_cache() {
  {
    (umask 077 && mkdir -p "$cache_directory") && [[ -O $cache_directory ]] || return 1
    find "$cache_directory" -maxdepth 1 \( -name 'training.*' -o -name 'node-*.lock' -o -name 'worker-*.lock' \) -mmin +10 \
      -exec rm -rf {} + || true
    mkdir "$cache_file.lock"
  } 2>/dev/null
}

# Takes a complete cache, the prefix of its kind, and how many of that kind to keep.
publish_cache() {
  chmod 644 "$1" && sync "$1" && mv -f "$1" "$cache_file" || return 1
  (cd "$cache_directory" && ls -t "$2"-*."${cache_file##*.}" | tail -n "+$(($3 + 1))" | xargs rm -f) 2>/dev/null || true
}
