# A full lane table delayed refusals, denials and polls

- **Found by:** a tester (a model), as leads from reading the code. Each was reproduced on the virtual clock only.

| How it showed | Cause | Fix | Test in `BacklogTest` |
|---|---|---|---|
| None of 1,000 refused obligations had failed 900 s into a `refusal_timeout` of 600 s | Only the time in the table counted | A new watch adds the time since the last committed refusal, at most the leader's monotonic age | `refusalTimeoutCountsTheTimeOutsideTheLaneTable` |
| A keyless obligation was resent during the pause after an early denial | After `absent` its lane was not in doubt, so it was evicted with its pause | Such a lane stays until its next attempt | `fullLaneTableKeepsThePauseOfResendsAfterAnEarlyDenial` |
| 8 of 20 accepted obligations got no poll in 10 minutes, beside a paused account | A lane left the poll reserve only after a call | A paused lane can be replaced there | `pausedAccountLeavesThePollReserveToOthers` |

- **Cost:** If a majority of the wall clocks steps forward while a refused lane is evicted, its `refusal_timeout` can end early. A lane whose polls have failed is in doubt, and is still not evicted.

## Leads that are no bugs

- **One paused backlog can hold the node's budget of extra lanes.** The other providers keep their fixed part, in which their lanes take turns, so every obligation still gets its calls (`BacklogTest.dividesOneLimitOfLanesAmongTheProviders` runs with that budget exhausted).
- **In a stream whose other targets all hang, a doubt whose first two calls fail waits one `call_timeout` for each earlier doubt.** That follows from the code, and is what the stream's breaker is for. After two failures nothing shows which of its doubts a further call would settle, so any order has a last one,
  and parallel probes would again [take the permits of other streams](../../docs/reference/scheduling.md#reactions-to-replies). The wait is finite, and is now among the scheduler's known limits. With over 4,000 such doubts in one stream, it can outlast a key window of 12 hours.
