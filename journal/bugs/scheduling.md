# Bugs in provider scheduling

| Bug | How it was found | Fix |
|---|---|---|
| A target with concurrency 1 got two calls at once. A waiter kept the target's token in the provider's queue across the end of its node's session, and the issuer had given the slot away | `SchedulingPropertyTest`, with failovers, isolation and message loss | A held token carries its scope's generation, and is checked before use |
| A provider that hangs put every call of one `call_timeout` in doubt | The outage row of the comparison: 425 obligations | `StallDetector` |
| Quiet streams waited 1.5 s at p99 on 50 busy nodes | The same comparison; the unit tests stopped at 12 nodes | A class of its own for recent work, and a 50-node test |
| Nodes that woke from a pause exceeded the limit by a third | [The audit](../audit-connectors.md), by reading | A permit is checked just before the write |
| A provider with one target that hung put every call in doubt | The same | `StallDetector` also watches each target |
| An obligation that was invalid without a request closed an open breaker | The same | Only a started call counts as a reply |
