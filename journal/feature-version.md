# The feature version

## Problem
A follower that installs its leader's changes never parsed the entries, so the check for unknown commands did not run on it. The metadata rules refused an unknown command, while a newer
replica applied it. A partition applied the commands before an unknown one in the same entry. Each lets replicas of two releases diverge.

## Decisions
| Question | Chosen | Rejected |
|---|---|---|
| Where the committed version lives | In `ClusterConfiguration`, which each partition copies into its own log. Its state and snapshots then carry the version | Only in the metadata: a partition could hold newer entries without a mark in its state |
| The stamp of the entry that raises it | The new version, so no older replica stores a configuration that it cannot read | The old one |
| The stamp of the metadata command that raises it | The old version, and the result is checked. The raise has no effect if a rollback was announced first | The new one, which would stop the rolled-back node for nothing |
| Change sets | The follower scans the field tags of each deferred entry. Changes are installed only for such entries | A version in the change set, which misses an unknown command without a stamp |
| Snapshots | A file name has the version, and is read before the old state is replaced | Opening the installed state, when the old one is already gone |
| A dead member | Blocks the raise | Ignoring it: it could then return only after an upgrade |

`LATEST` was a constant, which the compiler copies into its users. It now comes from a method of `Release`, so a test can replace one class in a copy of the distribution.
That copy has no new command, so the test covers the gate and the refusals, and no real change of rules.
