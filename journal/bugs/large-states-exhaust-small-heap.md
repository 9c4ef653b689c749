# Large states exhausted a small heap

- **Source:** known bug 13, reproduced by a model with `crashes__large_states_exhaust_small_heap`.
- **Symptom:** with a heap of 256 MiB, the node ran out of memory when a new worker needed 24 states of 30 MB at once.
- **Cause:** each partition loaded its states without a shared bound. A state was also held as an object for each key, of ten times its size, in results, commits, deliveries and reads.
- **Fix:** `StateLoadPermits` takes a budget of the node for each large load. `EncodedStateEntries` keeps the entries of a large result, commit, delivery or read in their encoding, and `LargeStateMessages` converts at the worker's socket, so workers see no change. With `--streams 1 --count 1100000 --value-bytes 0`, a state of 2,200,000 keys is written, delivered and read at 256 MiB.
- **Wrong guess:** the first runs passed, or failed for another reason, because the script gave the worker the node's small heap too.
- **Found on the way:** on three nodes, validating a million changes in one task cost the leader its term at each try, so the event never committed. `EncodedChangesValidator` takes 10,000 in a task.
- **Test:** `EncodedStateTest` and `LargeStateMessagesTest`. Each of their tests was later seen to fail with its rule removed for a moment: the encoding of results, commits and deliveries, the permit of a load, the step of the validation, and the refusal of malformed changes.
- **Cost:** a field of `Commit`, from feature version 2. Large states of one node load a few at a time. Not measured.
