# A Python event that held the interpreter lock never committed

- **Script.** `sdks__python_event_that_holds_the_interpreter_lock_never_commits`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A native call of 6 s ran 8 times, and parked its stream without retries.
- **Cause.** Heartbeats need the lock, and the node closed a connection after 3 s of silence.
- **Fix.** The hello has `max_silence_ms`, which Python sets to its event timeout. Deliveries still move after 800 ms if another worker responds, so with several workers the event can run several times before it runs alone and commits. A helper process would avoid that, but would copy every message, and would send heartbeats for a stopped worker.
- **Test.** `WorkerGatewayTest.keepsASilentWorkerForAsLongAsItsHelloAsks`, and the test of the hello in `test_worker.py`
- **Cost.** One optional field, which earlier nodes ignore. A Python worker whose machine is cut off stays connected, and its version registered, for its event timeout instead of 3 s.
