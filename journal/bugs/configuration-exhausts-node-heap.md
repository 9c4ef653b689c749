# A provider file within the limit exhausted a small heap

Script: `access__configuration_within_the_limit_exhausts_node_heap`.

- **Found by** the tester of access (a model).
- **How it showed.** `providers apply` of 120,000 accounts ended a node that had `-Xmx256m`.
- **Cause.** Only the body was counted. The YAML tree kept two marks for each node and the text as code points. All of the node's leaders then proposed and stored the change at once. The CLI's repetition ran beside the first request.
- **Fix.** `CompactComposer` keeps only lines. Leaders commit a large change one at a time, and a node takes one large body at a time. With those, the first apply of 120,000 accounts fitted, but a second one did not, because a file is merged on parsed copies of all accounts. So `providers apply` refuses more than one account for each 4 KiB of the smallest heap among the nodes. With 65,000 accounts and 256 MiB, an apply, a dry run, a change of every account and an export passed.
- **Not done.** The merge should work on the tables, which would remove this limit. `--config` is not limited, because a node that started before must still start.
- **Test.** `ProviderConfigurationTest.refusesMoreAccountsThanTheHeapCanApply`, `MemoryBudgetTest.leadersOfOneNodeCommitALargeConfigurationOneAtATime`.
- **Cost.** One field of the status. The default heap of 2 GiB allows every file of 8 MiB. A large change reaches the last partition later.
