# Histories and losses

**Problem.** A verdict or a loss was known to one process or one history, and the next start or restore forgot it. A resubmitted copy forgot its descent, its position and its deadline. Each bug has its file in `bugs/`. These decisions concern several.

## Which fence is stored
A fence by a later process of the same node ends one run, and the cluster's own next history fences the previous one. Neither makes a disk obsolete.

| Option | Result |
|---|---|
| Store every fence | A node that was started twice would never start again |
| Store it if a quorum confirms that the cluster still uses this history | The nodes that exit last have no quorum. With five nodes, they can still hold a partition's majority |
| Also store it if the fence says that a restore wrote it | Chosen. The fact is recorded where it is known |

## Sent events after a backup of uneven age
| Option | Result |
|---|---|
| Send again without a decision | Unsafe, since the lost history may have acted on the event |
| Record a withheld copy of each missing event | The copy follows the lane's open obligations, so a resubmit would reverse their order |
| Scan the outcome feed | It would cover backups of 0.4.0, but takes one lookup for every event ever sent |
| Link each pair's events, and list the original | Chosen. One lookup for each pair, and one for each missing event |

The check asks for the event's id and for the pair's position, because a trim can delete the id. A position counts only with the recovery count under which the event was delivered, since a lossy recovery uses offsets again. The lane waits for the check, because a delivery would replace the position.

## A model of the procedures
`HistoryModelTest` takes one real node through random sequences of erasures, disables, enables, backups, and repeated or abandoned restores, and restarts each fenced node. Its model knows every stream's events, and whether a loss is unconfirmed. It is no deterministic simulation: the rules for histories lie in `node.archive`, which has threads and files. Each node stops cleanly, and no provider is called. The simulation of the `archive` module still covers the races of fences and deletions.
