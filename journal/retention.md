# Retention

## The problem
Nothing could be deleted: Balsa at its peak adds 13 GiB a day to each node. About 100 reads assumed that a record exists, and an exception in apply ends every replica at every start.

## Reading a record that may be gone
A sealed result would have put a `Trimmed` branch into every read, though nearly all of them read an open obligation or an unprocessed event, which a trim never takes. So `StreamLog` throws one exception below the first offset,
and the state machine and the request handler turn it into 410. The check runs only after a miss, so the hot path is unchanged. An applier that has already written would be left half done, so the simulation requires that only operators' commands, reruns and late evidence are rejected this way. These read before they write.

## Finding the work
| Option | Cost |
|---|---|
| The withdrawn patch: ten passes over all streams in each period | Follows the number of streams, by calculation 500,000 heads a second for 6M streams and two minutes. Not built |
| An index entry for each record | A further key on every append. Not built |
| **One entry for each stream, at the due time of its first record** | An append writes it only if the stream had no record left. A change of the rules needs one pass. Built |

A stream is due a tenth of the retention after its first record expires, so that a trim deletes many. A blocked stream is polled at that interval, at most hourly, which saved a hook in every command that can unblock one.

## What must stay
A cut that leaves no outcome without its obligation may never exist in a busy stream. So only forward references hold a trim back, and backward ones tolerate a trimmed target. Three needed more:
- A rerun's mark forbids the resubmit of replaced obligations, which can outlive its event. It goes with the first obligation of the rerun.
- A loop's count is keyed by its root. It goes with the chain's last event, or a slow loop would restart its count. The first version tied it to the next emitted event, which a chain of sent events never has.
- Keeping a timer's source would keep a year of history for a yearly timer. Only the bulk confirmation after a restore reads it, and uses the latest trimmed time instead.

The first version checked only the age of an obligation's last record. Three of 400 seeds reported a record that was trimmed within the retention. Clocks step back there, so it now checks each record about the obligation, and that ended the reports.

**A wrong guess:** that an id which is used again after its period may keep its idempotency keys. A model tester showed that a provider then answers the new event from its record of the old one: `fulfilled` without an effect.
The offset as a salt would change the keys of every append that is repeated after a lossy recovery. The salt is now the start of the current deduplication period, and above that of any deleted id.

## The feed
Rules by prefix leave trimmed entries between live ones. An error for each would stop every new reader, and omitting them would be silent. A cursor therefore has its start time: what had expired by then is omitted, and anything later is 410.
The log is deleted only from its start. Blanking entries in the middle would lose the names by which a reader of a kept prefix skips them.

## Space
`bench retention` at full size, one run each, on a machine that was shared at a load of 100 to 180. Mean MiB of a node:

| | Period 1 | 2 | 3 | 4 | 5 | Ratio |
|---|---|---|---|---|---|---|
| Deletions only | 111 | 381 | 608 | 726 | 725 | 1.90 |
| With compactions, new snapshots and a log that expires by age | 134 | 323 | 301 | 301 | 304 | 0.94 |

The three changes were not measured apart. In the first run the checker's copies fell behind with two readers, so it has no verdict. The second had no violation in 1.2M effects.
Its append p99 was 758 ms, but the mock providers, which trim nothing, were stalled for 138 s of it too. One run of 75 s at a higher scheduling priority had 18 ms. It ended before space began to return (ratio 1.95), so it does not settle the floor.

On a dedicated machine, one full run of `4a43cafd` had 153, 307, 311, 311 and 313 MiB: a ratio of 1.02. Its append p99 was 12.3 ms, with no refused append and no violation in 1.2M events. With periods of 30 s the ratio was 1.31.

Records had no compaction that reclaims space. RocksDB counts tombstones and not their bytes, which misses a few large events, so trims count bytes. At a sixth, a byte is rewritten five times by calculation.

## Checking a fault run
The checker needs whole streams, and no age can promise that it has copied a record before an outage ends. A paused processor holds each stream at an exact offset, so the fault pauses an unused one, copies, and then sets a retention of 1 s.
Records after the pause are never trimmed there, so the other holds are tested by the simulation and by unit tests.
