# A deploy with many small state keys never resumed

Script: `limits__deploy_with_many_state_keys_never_resumes`.

- **Found by** the tester of limits (a model).
- **How it showed.** With 16 processors that each keep 150 keys in 5,000 streams, no event was processed for 110 s after a deploy.
- **Cause.** Each step of one processor parsed the inline entries of all. One task served every processor, each with a budget that ignored this cost, and outlasted the worker's read timeout. The lost deliveries then parsed every head again in one task.
- **Fix.** `WorkBudget` bounds the dispatch, the marked streams, the due actions and each page of an index, and counts heads by their parsed size. `HeadCache` counts that size too, and an entry counts the heads that its commits rewrite. From feature version 4, a checkpoint with over 8 inline entries keeps them encoded, and the first commit in a stream converts all its checkpoints. The Java worker also limits small deliveries, by their parsed size. See [budgets of the process](../process-budgets.md).
- **Test.** `TaskBudgetTest`, `DeliveryExecutorTest.declinesSmallDeliveriesWhoseParsedStatesFillTheHeap`. The script resumes in 5 s, with 19 CPU-seconds on the node.
- **Cost.** A stored field and `Rule.ENCODED_INLINE_STATE`. A commit with over 8 inline entries parses and encodes them once more.
