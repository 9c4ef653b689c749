# One dispatch for many processors exhausted the heap

Script: `limits__many_processors_exhaust_node_heap_at_every_start`.

- **Found by** the tester of limits (a model).
- **How it showed.** With 30 processors and a backlog of 1 MB events, nodes exited with `OutOfMemoryError`, and again after each restart.
- **Cause.** The pool for deliveries was checked once for each task. Each processor then built its own credit of 4 MiB, which nothing counted before the socket had it.
- **Fix.** `DispatchBudget` counts each delivery from its creation, and checks the pool every 32 KiB. The next task starts with the first processor that had no turn. A leader also bounds its unanswered deliveries for all processors together, and a connection counts small messages while its socket is full. See [budgets of the process](../process-budgets.md).
- **Test.** `TaskBudgetTest.pausesDeliveriesAtTheNodesPoolAndStarvesNoProcessor` and `boundsTheUnansweredDeliveriesOfAllProcessors`.
- **Cost.** A few additions for each delivery, and one shared counter for each 32 KiB. A leader has at most about 45,000 unanswered deliveries, scaled like its write buffer.
