# A review of the fixes for wrong answers

A model that wrote none of the code read the effect rules, the consensus core and the changed tests. Each fix has a test on a virtual clock or against a scripted
server. None was tried by hand on a running cluster.

## Fixed

| Fault | Fix | Options that lost, by reasoning |
|---|---|---|
| Another account's secret behind an unchanged reference repeated a doubt's effect | The first open attempt commits a hash of the secret. Nodes keep replaced values in memory for those doubts | The hash alone: at 200 calls/s with 1% timeouts, each hourly renewal would send several lanes to an operator. Pinning every secret: each node has its own Kubernetes token, so each failover would |
| After a restore, a doubt was resent to a URL or account that had changed since the copy | Its key window closes, so only `applied` counts | Pinning it to the restored settings: the forgotten history may have used the new ones |
| A former leader's lookup disproved a recorded resolution | It waits for `call_timeout` plus 3 s of the new term | Committing each lookup costs a write for each poll. Waiting for the former leader never ends if it is dead |
| A misconfiguration that ended and returned within a backoff of up to 37 s failed valid work | A success starts the retry at once, and only a refusal within 0.5 s of it counts | Two successes: invalid work beside one valid call would block for 24 hours |
| A bean's missing primitive was 0 | Data is refused unless the class declares a default | The same for state: state from before a field was added would become unreadable |
| `Call` and `Contract` had lost their released constructors | Restored | |
| A node that dialed a peer at its descriptor limit never dialed it again | Netty never closes a channel without a socket, so the failure itself ends the dial | |

## A crash that looks like a rollback

If the newer workers die while older ones stay, events of the newer types get no effect. Killing a canary is the same sequence, and is a real rollback.

| Option | Why not |
|---|---|
| The older code waits for an operator | A canary that crashes stops all processing until the TTLs pass |
| Park a stream at such an event | After a real rollback, the older code does not get its own later events |
| Deliver the event when the newer code returns | It breaks the order, and charges twice if producers write both names of a renamed type |

So these events are still passed over. Those appended after the rollback used to leave no trace. Now each is recorded in its stream and counted, with an alert.

## Consensus

Reading the core, the disk check, the replica's threads, the log writer and the transport found no safety fault, and the one hang above. These suspicions were wrong:

- A write after a failed one could acknowledge a gap. The log fails for good after its first failure.
- A restart could acknowledge a batch that was never synced. Recovery syncs the last segment.
- A restored database could be ahead of every log and skip new entries. It is rebuilt from the log.
- A deferred acknowledgement of the leader's own write could be lost. Each burst checks the queue after it clears the flag.

Each property that the consensus simulation checks has a mutant.

## Changed tests

| Change | Finding |
|---|---|
| `ChaosIT`, seed 1 | **Weaker**: new kinds of fault had changed its sequence. It now also runs with the release's list |
| The Slack mock declines with `is_archived` | No test had `restricted_action` any more. One does again |
| `EventApiTest`, the connectors' tables, the conformance suite's `refusal` | They follow the new rules, with exact expectations |
| `CheckerTest`, the rate checks, the timer across a restart, the vendor scenarios, `HarnessIT`, `FairnessTest` | Stricter, or as strict as before they were weakened |
| The pinned seeds | A direct test replaces them, and fails with `MAX_DOUBT_WATCH_MS = 0` |
| 120 s for each proof in the simulation | `FORWARD_EVIDENCE_ONCE` still fails it |
| `--timeout 6s` in `OperatorCommandsIT` | Kept. It expects the same error, and 0 s would assert that a cold handshake takes under 2 s |
| The audit's clock control, `failedTransferEndsTheTerm`, `verifyReplicas`, `pinLeader`, `LogStoreTest`, the copy of a node that was alone | As strict |
| Simulated providers prune after 180 s when clocks err by 45 s | Kept, although it is an easier workload. That error exceeds half of the 60 s retention, and no clock survives a restore |
| The simulation allows `outcome_unknown` after a late restore | Right, since the provider may have pruned the effect. The allowance covers the whole run, and so also new work |

`notesProofThatContradictsAnOperator...` now waits 5 s in the new term, because an earlier resolution waits. `JsonInputTest`'s bean has defaults for its primitives.

## What remains

- A paused or disconnected former leader can deliver a proof after a resolution. It becomes a note that needs an operator.
- A correct configuration that lasts under 0.5 s after a successful reply still looks like invalid work.
- A restore cannot know a secret's value, or settings that were changed and changed back, in the history that it forgot.
