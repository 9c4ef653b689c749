# A forked Python client acknowledged refused appends

- **Script.** `reports__forked_python_client_acknowledges_refused_append`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** About half of the acknowledged appends were not stored.
- **Cause.** The children shared the parent's idle connection, and read each other's responses.
- **Fix.** The client records the process of its first call, and raises in any other. A child neither closes nor finalizes the inherited session.
- **Test.** `test_a_client_refuses_another_process_or_event_loop_and_still_serves_its_own`
- **Cost.** A program that forks after its first call needs a client in each process.
