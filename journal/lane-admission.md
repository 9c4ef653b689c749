# Which lanes a full lane table admits

[The lane index](lane-index.md) has replaced this design.

A leader tracks 200,000 lanes of a provider, and 50,000 more of small streams. The rest wait in the index for a rescan. The maintainer
review noted that lanes which never drain, such as those of one misconfigured account, can fill both. `BacklogTest` reproduced it: behind
260,000 waiting lanes of one account, another account's lane never asked for a permit.

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A limit for each account instead of each provider | Memory has no bound, and a dead target still fills its account |
| Admit a further lane only if a permit is on hand | A limited target never has one on hand, because tokens follow queued demand |
| Evict the longest-waiting lane | Each rescan would cancel and queue about 50,000 requests a second under the node's scheduler lock |
| Refuse lanes whose scope the scheduler reports as blocked | Misses an account that is only slow, such as one limited to 1/s |
| 50,000 further slots, with a limit for each account and target that shrinks with the free slots | **Used.** Below the old limits it keeps no counts |

An account may hold an eighth as many slots as are free, and a target an eighth of what its account may still take. One account gets at
most 5,556 slots, and one target 685. In the worst order, one after another, it takes 78 blocked accounts to use every slot, or 54 blocked
targets to use every slot of their account. A backlog beyond its share is admitted by the next rescan, which reads about 50,000 entries a second.
