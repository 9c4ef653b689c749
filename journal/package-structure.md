# Package structure

**Problem.** `PackageCycleTest` tolerated three cycles: six packages of the state machine, `harness.check` with `harness.load`, and `harness.provider` with
`harness.vendor`. Every node had the harness on its class path. Six product files and the console's test had over 500 lines. No behavior, stored byte or public name could change.

## The state machine

`jdeps -v` listed the dependencies by class. Few of them pointed against a natural order, and they had four causes.

| Cause | Options | Chosen |
|---|---|---|
| `PartitionState` adjusts each open obligation for a recovery when it is read, with rules of `replay` and `obligation` | (a) Move those rules into `state`: four classes of `replay`, about 580 lines that must never change. (b) Make every reader call the rules: a reader that omits the call would resend withheld work. (c) Pass the rules to the constructor | (c): `RecoveryRules`, implemented by `ObligationRecovery` |
| Lower layers used small pure functions of higher ones | Move the functions down | `CheckpointPhases`, `StateHashes` and `StateUpdate` in `state` |
| A commit continues a rerun, and a rerun needs the rules for timers, trims and outputs | (a) Put `rerun` below `processor`: `TimerOwnership`, `TrimmedHistory` and what they use would move down, which is most of the package. (b) Move the appliers that need both above both | (b): `core.checkpoint`. `EventOutputs` has what a first run and a rerun share. Nine members became public |
| `replay` is called by the current appliers, and calls them | (a) Spread the old rules over the current packages, which loses the one boundary around code that must not change. (b) Two layers | (b): `replay` below, and `replay.command` above. `RestoreRecords` returns a transition instead of calling `ObligationWriter` |

Only the chosen options were built. The order is `restore`, `state`, `stream`, `replay`, `obligation`, `processor`, `rerun`, `replay.command`, `checkpoint`, `apply`.
The [pinned logs](pinned-logs.md) kept their digests, and all 54 mutants of the changed files were still detected.

## The harness

The checker used two small things of the load generator: the name of a platform stream, and the JSON of one event. It now has both, so it is independent of what it checks.
A third package for the types that both use would have changed the imports of every scenario. The command that serves all mocks moved above `provider` and `vendor`.

## The class path

A worker already had its own list of jars. A node used `surety-cli.jar`, whose manifest named every jar.

| Option | Verdict |
|---|---|
| A main class and a manifest for the node module | Maven would derive the exact list, but the log configuration and the error reporting are in `cli`, and the node would lose libraries that Netty or a connector may find at run time. Not built |
| List the node's jars in the launcher | Over 100 names to maintain. Not built |
| Leave the harness and the test kit out of the manifest, and let the launcher add them for other commands | Chosen. `lib/` has the same files, and the manifest differs in two names |

`Main` creates those commands in lambdas, because a constructor reference loads its class even if it is never called. `node --prepare` drives its training cluster with the harness,
but records a node that the launcher has started, so the cache fits a node's class path. `ClassPathIT` checks the result.

## Large files

| File | Lines before | After | Moved out |
|---|---|---|---|
| `RaftNode` | 575 | 425 | `StoredLogs` (operations on closed replicas), `GroupClaims` (their locking) |
| `ValueComparison` | 562 | 377 | `Difference` (messages), `ValueKinds` (facts about library types) |
| `ClusterAgent` | 549 | 443 | `NodeSupervisor` (joining, announcing, readiness) |
| `PartitionReplica` | 509 | 424 | `TermLog` (a leader's log in one term) |
| `console.test.ts` | 778 | 8 | Five topics and their common steps, each under 200 lines |
| `AdminClient` | 591 | 591 | Nothing: one short method for each endpoint, and its API is public |
| `DiskCheck` | 554 | 548 | Nothing: one state machine. Its rules, tokens and fence are other classes already |

The first order of the console's topics failed one of 43 tests: the tests share a node, and that one expects no other stream's parked event. The topics now run in an order that keeps this.
A node for each topic would remove the dependence, and start five nodes and browsers.

## Left as it is

- **Repeated code.** A search for runs of six lines found two real repeats in the product, which are gone: the unlimited permit, and a disk verdict's quarantine.
  The other exact ones are the `with` methods of records, option declarations, parameter lists, delegating methods, and one block of `replay` that must not follow changes of the current applier.
- **`OffsetConflicts` parses an error's text.** A leader of 0.3.0 sends only that text during a rolling upgrade, so a field could not replace the parser yet. Failures that earlier releases stored are also recognized by their text.
- **Names.** `sick_reason`, `surety_node_sick` and the log messages are seen by users. `ForgottenTime` is a stored message. "Finding" is the API's term, and "turn" remains for round-robin scheduling.
- **`repro/`** has about 300 scripts, of which `bin/test` runs those that its two lists name. None was deleted, because that needs a check of each script against the test that replaces it.
