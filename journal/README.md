# Journal

Each file records one decision: the problem, every option with its numbers, what failed, and the choice. An entry describes the code at the time that it was written. [The manual](../README.md) describes the product today.

[bugs/](bugs) has one file for each bug that was found. [experiments/](experiments) has the prototypes, the patches of options that lost, and the measuring scripts that the entries link to.

## Start here

- [The main job and the design target](main-job.md)
- [Where the time goes in the main job](where-the-time-goes.md)
- [The baseline](baseline.md)
- [The withdrawn features](withdrawn-features.md)
- [The independent check of 0.4.0](final-check.md)
- [The figures of release 0.4.0](final-figures.md)
- [Final trials of 0.4.0](final-trials.md)
- [The groundwork of 0.5.0](groundwork-of-0-5-0.md)
- [The figures of release 0.5.0](figures-of-0-5-0.md)

## Effects and providers

- [The effect protocol](effect-protocol.md)
- [Production decides with the explored rules](explored-leader-rules.md)
- [Doubts across leaders, long pending work and late evidence](doubt-progress.md)
- [What a reply proves](provider-replies.md)
- [Declared success and retention](declared-success.md)
- [Telling a correctable refusal from invalid work](refusals.md)
- [A finding reaches everybody who was told "unknown"](findings-reach-every-reader.md)
- [Proving that a sender has exited](sender-exit.md)
- [A sender that stops between its lease check and its write](sender-pause.md)
- [Secrets and URLs that change under a doubt](settings-changes.md)
- [Time that a majority confirms](confirmed-time.md)
- [Repeatable calls](repeatable-calls.md)
- [Where the reconciler runs, and what it keeps in memory](reconciler-placement.md)
- [Connectors](connectors.md)
- [The rest connector](rest-connector.md)
- [Proofs for the vendors' further operations](vendor-operations.md)
- [Resolved credentials](resolved-credentials.md)
- [Accounts are a shared table, sent and stored as deltas](account-tables.md)
- [A node's file changes only what it stated before](configuration-origins.md)
- [Replies that prove less than they seemed to](replies-that-prove-less.md)

## Scheduling, fairness and overload

- [Provider scheduling](provider-scheduling.md)
- [Calls during the issuer's failover](issuer-failover.md)
- [Which lanes a full lane table admits](lane-admission.md)
- [A stored index of lane heads](lane-index.md)
- [One stream's share of the provider side](stream-shares.md)
- [Finding the heaviest streams](heaviest-streams.md)
- [Overload, and sharing the way to the log](overload.md)
- [A partition's outage stays in that partition](partition-outages.md)
- [Pools instead of heap shares](memory-pools.md)
- [Bounds on memory and descriptors](resource-bounds.md)
- [Budgets of the process, and counted work](process-budgets.md)
- [Sizes at the limits](sizes-at-the-limits.md)

## Processors, deploys and SDKs

- [The atomic commit](atomic-commit.md)
- [What a processor sees through deploys and rollbacks](deploy-model.md)
- [Deploys without an order of builds](deploys-without-an-order-of-builds.md)
- [Unknown state fields](unknown-state-fields.md)
- [Undoing a bad deploy, and importing history](bad-deploys.md)
- [Canary rollouts](canaries.md)
- [One JSON binding that returns equal values](json-binding.md)
- [State and data omit only nulls](json-omits-only-nulls.md)
- [Timers of imported events](imported-timers.md)
- [Events between streams](sent-events.md)
- [A small worker protocol, and workers that scale out and heal](worker-protocol.md)
- [The worker's transport](worker-transport.md)
- [What a host keeps in the worker](worker-state-cache.md)
- [A conformance suite that does not measure time](worker-conformance.md)
- [The TypeScript SDK](typescript-sdk.md)
- [The Python SDK](python-sdk.md)
- [The platform example](platform-example.md)
- [When a rerun is safe](later-outputs.md)
- [Checking a rebuild](checking-a-rebuild.md)
- [Values and unknown fields in three SDKs](values-in-three-sdks.md)

## API, clients and operations

- [The HTTP API: stored form, routing and backpressure](http-api.md)
- [Append and wait](waits.md)
- [The outcome feed and the stream listing](outcome-feed.md)
- [Hedging and batching in the Java client](client-hedging.md)
- [Tracing](tracing.md)
- [Tokens, TLS and the console's access](authentication.md)
- [Refreshing the console](console-refresh.md)
- [A figure that nobody reported is unknown](unknown-figures.md)

## Replication and storage

- [The consensus library](consensus-library.md)
- [MicroRaft, JRaft and the consensus core](consensus-comparison.md)
- [A deterministic consensus core](consensus-core.md)
- [The Raft log store](raft-log-store.md)
- [Checksums on the frames between nodes](frame-checksums.md)
- [Leaders on a slow network](leader-stability.md)
- [Fewer leaders for a slow node](leader-balance.md)
- [Metadata, routing and placement](metadata-and-placement.md)
- [One controller, and sick nodes](cluster-control.md)
- [Saturated or sick](saturated-or-sick.md)
- [Zones, repair and growth](zones-and-growth.md)
- [Five replicas](five-replicas.md)
- [Trusting a disk](disk-trust.md)
- [Restarting while another node is down](disk-proofs.md)
- [Copies of data directories](disk-copies.md)
- [A start that may be on disk images](disk-images.md)
- [Full disks](full-disks.md)
- [Finding damage](scrub.md)
- [Storage of a partition's state](storage.md)
- [The cost of an event in the state machine and the store](storage-layout.md)
- [The feature version](feature-version.md)
- [Old releases are refused in the handshake](old-releases-in-the-handshake.md)
- [Pinned logs](pinned-logs.md)

## Archive, restore and retention

- [The archive's barrier](archive-barrier.md)
- [The archive's objects: cuts, fences and deletion](archive-store.md)
- [The archive on a node](archive-node.md)
- [Withholding all work from before a recovery that lost history](withheld-work.md)
- [How long a restore takes](restore-speed.md)
- [Retention](retention.md)
- [Erasing a stream](erasure.md)
- [Histories and losses](histories-and-losses.md)
- [A deploy that a restore has lost](deploys-lost-by-a-restore.md)

## Speed

- [How the benchmarks measure](benchmark-method.md)
- [The deploy storm](deploy-storm.md)
- [A deploy with TLS, large states and blocking handlers](production-deploy.md)
- [The changes to the deploy storm, one by one](storm-changes.md)
- [Committing differences of large state values](state-splices.md)
- [Converting plain records without Jackson](plain-codec.md)
- [Worker start-up and cold code](worker-startup.md)
- [Where TLS handshakes run](tls-handshakes.md)
- [Recovery: restarts, backlogs and long histories](recovery-tuning.md)
- [A restart of all nodes on too few cores](cold-restart.md)
- [Throughput: the roofline, and followers that do not apply commands](throughput.md)
- [What an event costs the nodes](event-cost.md)
- [What a commit costs at low load](commit-cost.md)
- [The cycle of a hot lane](hot-lane.md)
- [Fewer wake-ups at low load](wake-ups.md)
- [The network path: Netty without Vert.x's HTTP](network-path.md)
- [A node's resident memory](memory.md)
- [Scale: 3, 6 and 12 machines](scale.md)
- [100 times Balsa, and the archive's cost](zone-loss.md)
- [Reading a head and a state once for an event](head-reads.md)
- [What an effect costs the nodes](effect-cost.md)
- [The store, the log and the followers under load](store-cost.md)
- [What the workers and the JVMs cost in a storm](worker-cost.md)
- [Stable under load](stable-under-load.md)
- [Breadth: large and unusual inputs](breadth.md)

## Tests, audits and trials

- [The archive under fault runs](archive-chaos.md)
- [A model tester's trial of the archive](archive-trial.md)
- [The audit](audit.md)
- [Audit of the connectors, the gateway and the scheduler](audit-connectors.md)
- [Audit of replication and storage](audit-replication.md)
- [The audit's mocks measure their stalls](audit-stalls.md)
- [A second reading of the checks that 0.3.0 changed](changed-checks-of-0-3-0.md)
- [A second reading of the checks that 0.5.0 changed](changed-checks-of-0-5-0.md)
- [Judging a run from outside](checker.md)
- [Trials of deploys and the JSON binding](deploy-trials.md)
- [Evidence that the wrong answers of 0.3.0 are gone](evidence-for-wrong-answers.md)
- [Checks that could not fail](fault-test-strength.md)
- [A trial of the last changes, and of the shorter manual](last-changes-trial.md)
- [What a process loads only once, and proxies](loaded-once.md)
- [Reading the code as its next maintainer](maintainer-review.md)
- [The manual](manual.md)
- [Trials as a new user](new-user-trials.md)
- [A start-up cache that a node builds by itself](node-startup.md)
- [Leads and weak checks](open-leads.md)
- [Package structure](package-structure.md)
- [Which reproduction scripts stay](repro-scripts.md)
- [The restore procedure, followed as written](restore-procedure-trial.md)
- [A second reading of the checks that 0.4.0 changed](review-of-changed-checks.md)
- [A review of the fixes for wrong answers](review-wrong-answers.md)
- [The cost of the simulation, and the long runs of 0.4.0](simulation-cost.md)
- [The simulation's violations under the new deploy and restore rules](simulation-violations.md)
- [An independent trial of states, workers and admission](state-and-worker-trial.md)
- [Test phases and seeds](test-phases.md)
- [Testing the lane index, account deltas, skipped lookups and the archive's guards](testing-indexes-accounts-and-archive.md)
- [A test of the reply rules and provider files](testing-reply-rules-and-provider-files.md)
- [Trials of 0.5.0, and the notes of its open bugs](trials-of-0-5-0/README.md)
