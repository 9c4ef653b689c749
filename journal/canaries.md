# Canary rollouts

## The problem
One worker of a new version beside three old ones took 1,000 of 1,000 streams (U6), because the highest connected version gets every event.

## Decisions
| Question | Chosen | Rejected |
|---|---|---|
| Where the share is decided | In each leader's dispatcher, from a hash of version, processor and stream. Nothing is stored for a stream | A mark in each checkpoint: a change of the percent would rewrite 6M heads |
| Which versions may be canaries | Those with the registered `eventTypes` and `stateVersion`. Then either version can take any stream at any moment, and the deploy rules already cover their timers and state fields | Two registered declarations: which events are pending would depend on the stream, and an abort would be a rollback of states |
| The canary has no worker | The registered version runs its streams, since the rollout precedes the workers | Waiting: the command itself would stall that share |
| An event fails on the canary | It parks there until the abort | Retrying on the registered version hides the failure that the canary is there to show |
| Figures | Replicated counters for each partition, written only during a rollout | Counters in the leader's memory are lost with each change of leader. A scan of the feed grows with the traffic |
| What `abort` guarantees | Apply rejects the version's commits, as for a pause | A change of routing alone lets deliveries in flight commit after the command has returned |

## What the simulation found
- A canary met an event whose type only a rolled-back version declares, and parked the stream under its own version. A promotion would have ended that park, so the checker called it needless (7 of 600 seeds). Such a host now goes to the registered version, which parks it.
- One denial after a restore was untrue. By reading, the simulated operator denied a whole stream in bulk, while a resubmitted sent event withheld more work there. It now denies one by one in those seeds. The CLI's bulk denial covers only what was withheld before its listing.
