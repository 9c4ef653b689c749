# `node --prepare` kept the cache of a replaced release

- **Script:** `manual__node_prepare_keeps_cache_of_replaced_release`. **Found by** the manual tester (a model).
- **Symptom:** after older jars were unpacked over an installation, `--prepare` succeeded at once, and the JVM rejected the cache at each start.
- **Cause:** the launcher only compared the cache's time with one jar's.
- **Fix:** `lib/node.aot.inputs` has a checksum of the JDK's release file and of each jar's size and time. A cache with other inputs is neither used nor kept. The name of a worker's cache includes the jars' times too.
- **Test:** `NodeCacheIT`.
- **Cost:** a start with a cache runs three more small commands. Not measured.
