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

## What real processes showed
A model tester that did not write the code found two faults:

- **A canary that crashes looked clean.** Its worker exits before it can report a failure, and the registered version then takes its streams. Ten such events added no park to the figures.
  Keeping those streams for the canary would show it, but would stall them after every restart of a healthy one. So the leader counts the deliveries that it loses with each version's workers.
- **`abort` and `promote` could not be repeated.** Their reply waits for every partition, so a client can get 503 after the change is made. The repeat got "has no rollout", and nothing ever confirmed the abort. The configuration now records a promotion too, so only the command that ended the last rollout succeeds again.

The canary's count of outcomes equalled the provider's record in each rollout of `repro/pooled__sent_events_rollouts_trims_and_erasures_under_faults.py`, also across restores. A rollout beside a worker of 0.3.0, after a rolling upgrade under load, lost and repeated none of 1,315 events.

## Cost
`journal/experiments/time_sent_events.py --rollout` alternates a rollout at 50% with none, for 40,000 events of 4,000 streams that each send one. The machine was shared. Rounds 3 to 5, after the warm-up:

| | Seconds | CPU seconds of three nodes |
|---|---|---|
| Rollout | 1.1, 0.9, 0.9 | 5.6, 5.1, 3.9 |
| None | 0.9, 1.0, 1.0 | 4.5, 6.4, 4.2 |

The cost is below that noise.
