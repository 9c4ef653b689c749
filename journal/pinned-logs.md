# Pinned logs

**Problem.** The commit index is not stored, so an upgraded node applies entries that a replica of an older release has already applied. If the
results differ, replicas diverge. The work for 0.4.0 moves or changes nearly every applier, and the only guards were two process fixtures, which exercise
few rules, and unit tests, which change together with the code.

## Options

| Option | Verdict |
|---|---|
| Run the simulation from fixed seeds, and pin a digest of its end state | Any change to a leader's policy changes the entries, so the digests could not stay. Not built |
| Write entries by hand | Covers what the author thinks of. Not built |
| Record what the releases' own tests and simulations apply, and keep a covering subset | Chosen |

One line in `StateMachine.applyBatch` and one in `MetadataRules.applyCommand` record the entries. f51b94a gives real entries of version 0, c278b74 of
version 1, and a5a306fe of versions 1 and 2. a5a306fe's jars computed every digest. The digest of a store is the sum of a hash of each key and value, so it costs only the
changed keys, and every entry has one. Results are pinned by kind, offsets and error code, so that messages can improve.

| Release | Recorded logs | Selected | Partition entries | Bytes |
|---|---|---|---|---|
| 0.1.0 | 1,331 | 132 | 57,250 | 1.4 MB |
| 0.2.0 | 3,937 | 236 | 45,734 | 1.5 MB |
| 0.3.0 | 32,563 | 452 | 89,731 | 3.4 MB |

A metadata command counts as a log. The selection is a greedy set cover of JaCoCo's probes for each feature version. Three covers took 10.3 MB. Two of the
unit tests and one of the simulation take 6.4 MB. The test takes 15 to 20 s on a loaded machine.

## Coverage was not enough

| Code of a5a306fe, with the supplement | Lines | Branches |
|---|---|---|
| The `*Applier` classes | 955 of 997 | 568 of 647 |
| `core.state` | 2,833 of 3,281 | 1,669 of 2,149 |
| `core.metadata` | 546 of 898 | 304 of 551 |

Much of the rest is code that only a leader or a reader runs, such as `RecoveryProposals`, `PlacementPolicy` and `RerunSelection`.

The likely mistake is a dropped version gate. So each of the 53 calls of `isApplyingAtLeast` and `isApplyingUnversionedEntry` was replaced by true, and by false.
The three archives detected only **80 of those 106 mutants**. The wrong guess was that old releases' tests exercise their old rules: a gate exists where a bug was fixed, and
the old tests had missed that bug.

`0.3.0-supplement.zip` closes most of the gap. It has 18 logs, each the smallest that detects a surviving mutant. All but one are logs of 0.3.0's unit tests, relabeled
to version 0 or 1, which their names say. That makes it **98 of 106**. It also has 49 metadata commands of the HTTP tests, without which `SecretUrlRules` never ran. It was
a one-time search, and `bin/pin-logs` does not repeat it.

No recorded unit test log detects these, with the lines of a5a306fe: `AppendApplier` 57, `ObligationWriter` 246 and `RerunRules` 180 (both values), and `OperatorApplier` 81
(false) and 252 (true). The recorder drops a log beyond 1 MiB, so large entries are not pinned. Gates that read the version in another way were not mutated.
