# A TypeScript worker as process 1 never exited

- **Script.** `reports__typescript_worker_as_process_1_never_exits`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** One endless loop stopped every stream, while the health checks answered 200.
- **Cause.** Linux discards a SIGKILL that the first process of a PID namespace sends to itself.
- **Fix.** If the worker survives, it closes its connections, fails both health checks, and interrupts the main thread through the inspector to exit.
- **Test.** "a blocked worker exits as process 1 of its container" in `worker.test.ts`
- **Cost.** None.
