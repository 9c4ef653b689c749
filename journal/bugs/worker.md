# Bugs in the worker

| Bug | Found by | Fix |
|---|---|---|
| Every event failed with `NoClassDefFoundError` in the distribution. Vert.x depends on Jackson 3, whose jars have the names of Jackson 2's and replaced them in `lib/` | The first start-up measurement. Unit tests use Maven's class path and passed | Exclude Jackson 3 |
| A cold start under load created about 90 threads, because threads that waited for a class initializer counted as blocked | Per-thread CPU times, after a single thread turned out to be as fast as the pool | `worker-startup.md` |
| `System.exit` in a processor ran the drain, which waited for the event, which waited for the drain. The event was reported as timed out, and the worker took seconds to exit | `BadProcessorIT` | No drain if a thread is in `Runtime.exit` |
| An `OutOfMemoryError` while queueing a delivery or reporting a timeout could leave a host without an answer for good | Reading the code. No test reproduces it | The worker exits |
