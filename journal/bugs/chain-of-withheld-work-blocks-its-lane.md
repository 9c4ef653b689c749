# A long chain of withheld work blocked its lane for a day

- **Script.** `recovery__chain_of_withheld_work_blocks_its_lane_for_a_day`. It now also resubmits with `--overtaken`, without which even its control failed since bulk resubmits keep the order of a lane.
- **Found by** the tester of backups and recovery (a model).
- **How it showed.** Of 20 payouts that each start the next, 17 were listed. The 18th stayed open, with the resubmitted copies and new work behind it, while `cluster status` showed that nothing waits.
- **Cause.** To slow down a processor that answers every outcome, withheld work beyond 16 steps waits in its lane for `doubt_timeout`. Only settled work is listed.
- **Fix.** `WithheldLoops` ends that wait when the stream records work that is not withheld, or an operator resolves, resubmits or dismisses any of its obligations. New work lets the chain take one step, and a decision another 17. An endless loop causes neither by itself, so it stays slow.
- **Options that lost.** Without the limit, such a processor loops at full speed. Delaying the outcome's delivery instead would stop all of the stream's later events for that processor.
- **Tests.** `RestorePolicyTest.endOfALongChainDoesNotBlockNewWorkOfItsLane` and `decisionListsTheRestOfALongChain`
- **Cost.** One field in the heads of such streams. `Rule.WITHHELD_LOOPS`.
