# A process pool in a Python handler never closed

- **Script.** `sdks__python_process_pool_never_closes`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** `Pool.terminate` hung, and the event timed out.
- **Cause.** Forked children inherited the worker's SIGTERM handler.
- **Fix.** A child restores the default actions. The signals are blocked during the fork, since Python discards one that arrives before the hook. Children still inherit the worker's sockets.
- **Test.** `test_a_forked_child_ends_at_sigterm`
- **Cost.** None.
