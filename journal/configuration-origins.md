# A node's file changes only what it stated before

**Problem.** On three nodes of 0.3.0, `providers apply` raised a provider from 2 accounts to 1,002. After a change of only `rate_limit` in `--config` and one restart, it had 2.
The three-way merge had one base, `declared_providers`, which files and `apply` both overwrote. So the file seemed to have dropped 1,000 accounts that it never had. The same held for every other key.

## Options
None but the last was built.

| Option | Verdict |
|---|---|
| Files only add | Simple, but a changed `rate_limit` has to apply |
| One base for all files, and one for `apply` | Two nodes with different files overwrite that base in turn, and flap |
| Each node's whole last file in the metadata | Correct, but 60,000 accounts are stored once for each node |
| Merge protobuf fields in the state machine | A release's defaults and a connector's promises look like changes of the file. Nothing validates the result, such as a shorter `key_retention` beside an operator's `request_lifetime` |
| **A record for each key and account: its origin, and a digest for each stated value with the nodes that state it** | Chosen |

The node merges, parses the result as it would a file, and commits it on condition that the metadata has not changed. The merge uses the export's form, so the export and the dry run needed little more.
Each account's record is independent of the others, so it can move to a key of its own. For now the command carries all records, and a change still costs in proportion to the accounts.

The digest that a file last applied keeps a rolling restart from repeating a change that an operator has since overridden. A test with 100 seeds restarts five nodes in any order,
with skipped and old files: unchanged files change nothing, an operator's accounts stay, and the cluster converges on the last file.

## Data of 0.3.0
It has one digest for each provider and node, which cannot tell which key changed, or whether `apply` came later. Applying the differing keys would move a `url` back that an operator had changed.
So the first start records the file, adds new providers and the missing `success` and `lookup_retention`, and warns about every other difference. A value counts as the file's only if the file states exactly that value.
Below feature version 3 a node does not apply its file, because the old rule is the bug.

## Limits
- A node that is restarted late with an intermediate file applies it. That cannot be told from a rollback of the file.
- A value that equals its default counts as not stated.
- A first guess was to derive the origin from equal values alone. That fails for an operator who moves an account out of the file with `set-account`, so that command records its origin.

**Checked on processes:** the same steps across a rolling upgrade from 0.3.0 keep 1,002 accounts, and the rate changes once.
