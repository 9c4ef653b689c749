# `tokens generate` exited with 0 although it wrote no token

- **Script:** `clients__tokens_generate_exits_0_when_output_disk_is_full`
- **Found by:** a tester of the clients and connectors (a model). 0.2.0 has it too.
- **Cause:** It printed with `PrintWriter`, which hides a failure. [The fix for other commands](cli-exits-0-when-output-disk-is-full.md) covered only those that connect to a cluster.
- **Fix:** It writes with `StandardOutput.writeText`. The only other such output is the advice of `certificates`, whose result is its files.
- **Test:** `CommandFailureTest.failsIfAGeneratedTokenIsLost`, which failed without the fix.
- **Cost:** None known.
