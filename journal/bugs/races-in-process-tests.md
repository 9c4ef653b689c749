# Races in the tests that use real time

A model found these by reading the tests that [flaky-tests.md](flaky-tests.md) names. None was seen to fail, and no limit changed.

| Test | Race | Fix |
|---|---|---|
| `VendorFailureScenariosIT` | Two scenarios compared the calls of all providers, and a pod's cleanup call can follow the end of the previous test | They read their own provider's log |
| The same | It polled for exactly one send, which a resend could pass between two polls | It waits for at least one. A later assertion still checks each resend |
| The same | Leaders that were seen before a restart could count as stable after it | A restart clears them |
| `BadProcessorIT`, `SilentNodeIT`, `ChaosIT` | `ManagedProcess.pause` returned before SIGSTOP had taken effect | It waits for the process's state |
| `ProcessorDeployIT` | An effect, its outcome and a kill had to fit into the timer's 5 s | If the test's own clock shows that they did not, it repeats the setup on a new stream, up to five times. The assertions run once |
| `WorkerGatewayTest.handlesStartedBeforeTheClose` | Closing a socket with unread input resets it, and the node could close without reading the message | It calls `shutdownOutput` |

## Not changed

- `HarnessIT` and `ChaosIT` inherit the limit of 5% on expiries, and `SilentNodeIT` needs a hedged request within 9 s. Those are what they test.
