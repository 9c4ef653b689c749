# Four results of the test kit contradicted its manual

- **Script:** `manual__test_kit_disagrees_with_a_cluster`
- **Found by:** a tester of the clients and connectors (a model). 0.2.0 has all four.

| How it showed | Cause | Fix |
|---|---|---|
| Two effects under a keyless contract with `cleanup` | `FakeProvider` took the cleanup for a send | It answers a cleanup without an effect |
| A chain of 30,000 emitted events failed as endless | The kit gave up after 50,000 steps | It allows 400,000, so the runtime's own limit ends an emit loop |
| `addProvider` started a stopped worker | It always called `evict` | The next `deploy` or `evict` then commits the provider |
| `append` without an id stored nothing after an explicit `event-1` | The generated id was the same | Used ids are skipped |

- **Test:** `KitFidelityTest`, whose four cases failed without the fixes. `endlessEmissionFailsTheTest` now expects the runtime's error, and `endlessChainOfTimersFailsTheTest` the kit's.
- **Cost:** An endless loop takes eight times as many steps to fail.
- **Not changed:** The kit accepts event data that is nested deeper than a node allows.
