# Contradictions in the manual

Found by a model that listed the promises. Each was compared with the code, and each was a slip in the text, so no behaviour changed and there is no test.

| Subject | What the code does, and the manual now says |
|---|---|
| Operators' decisions | Those about an obligation or event, bulk ones too, are recorded in the stream. A processor's pause, resume and removal are logged |
| `call_timeout` | It restarts after a reply has waited for the node's memory, so that this wait creates no doubt |
| A failed write | On a full disk it is repeated until there is space. Any other failure stops the replica |
| A whole restart and one lost disk | It heals once that node starts with an empty directory. No forced recovery is needed |
| A minority's wrong clock | It changes no record or effect. The node gives up its leaders and checks certificates by that clock |
| 200, 203 and 224 calls a second | The limit is on writes, and a paused node can add one. The 224 were arrivals, under a checker that allowed 400 |
| The version | This release is 0.3.0. 0.2.0 called itself 0.1.0, and has its own upgrade section |
| `Event.time()` | An imported event has its `time` attribute |
| Prefixed tokens | They can read `/v1/cluster/leaders` and `/openapi.json`, and no other cluster-wide route |
| Scopes in a bad deploy | Listings need only `read` |
| The node's cache in benchmarks | Off by default, and on in most published rows |
| What that cache gains | About a third, as [last measured](../production-deploy.md#the-nodes-cache). `node --help` had an older figure |
| The client's dependencies | They include `surety-protocol` |

`performance.md` and `sizing.md` now name each figure's commit. For five, the history shows only the commit that published them, and the pages say so. Nothing was measured again.
