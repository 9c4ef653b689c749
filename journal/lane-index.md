# A stored index of lane heads

## The problem
The only index of open obligations was ordered by stream. A new leader read it at 50,000 entries a second, so due work [waited 28 to 70 s](bugs/takeover-finds-due-obligations-behind-a-backlog.md) behind a million others.
A lane without room was found again only by the next pass, so `LaneTable` had grown five entrances and six kinds of capacity, each a correction for one way to starve.

## Decisions
Only the chosen options were built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| The key | Provider, account, exact due time; a second index for scheduled heads, and a command that moves each when it is due; a coarse due time | **Provider, phase, account, due minute, stream, target.** With an exact time, one stream's 100,000 lanes are interleaved with all others and cannot be skipped. A move costs a write for each scheduled obligation. Without the phase, a doubt waits behind its own account's backlog while its key window passes. With the target instead of the offset, the next head of a lane usually has the same key |
| Where is a lane's current key recorded? | In the obligation; nowhere | **Nowhere: it is a function of the stored head.** Each change reads the old value, which the write buffer has for an ordinary event. Erasing a stream needs only its open obligations |
| The time of the next poll or retry | Stored; in memory | **In memory.** A poll that changes nothing must cost no write. The price is that lanes beyond the cache are polled in turn, and lose their backoff |
| Reading fairly | A cursor for each account or stream; a sweep with quotas; cursors that split | **Cursors that split.** One for each stream has no memory bound. A sweep restarts at an account's first streams and starves the last. A prefix gets its own cursor only if a page ends with 8 of its entries or it has 8 lanes in a full cache |
| Who leaves a full cache? | The oldest lane; a limit for each owner that shrinks with the free room; a lane of the largest owner | **The largest owner's, level by level, and between equals by age.** By age alone, a healthy backlog beside 1,000 blocked accounts gets a thousandth of the turnover. The shrinking limit [had failed before](lane-admission.md). Age remains for what no owner explains, such as one blocked target of many streams |
| May a doubt be evicted? | No, as before; yes | **Yes.** Otherwise one stream's doubts can fill the cache for a day. For that lane it is a change of leader, which the effect rules allow at any time. Three seeds in eleven of the simulation have a cache of 4 to 8 lanes |
| Deadlines | The queue that the pass filled; an index | **An index.** Without the pass nothing would fill the queue, and a pass over 10M took longer than its horizon anyway |
| A feature version without the index | Keep the old table; feed the new cache from the old pass | **The old pass,** in 63 lines |

The tree of shares exists only from when the cache is full until it is half empty, so an ordinary event does not maintain it.

## Measurements
All on a shared machine with a load average of 80 to 220, the benchmarks with priority.

| What | Result |
|---|---|
| `large-backlog`, 10M lanes, two runs | `first_request_ms` 352 and 511, of which the provider's resume took about 155. New events resumed with a p99 of 481 and 632 ms. No violation |
| The same on 0.3.0 with 1M lanes (`--streams 5000`), one run | `first_request_ms` 4,387 |
| `noisy-neighbor --neighbors FAN_OUT`, one run | `quiet_stream_p99_ms` 457, with other changes of this release. Not profiled |
| One event on one partition without I/O ([source](experiments/OrdinaryEventCost.java)), the best of 12 rounds, three runs each | 24.3 to 24.7 kB allocated without the indexes and the cache, and 25.6 to 26.2 with them. CPU time was 18 to 26 µs and 19 to 29, which the noise does not separate |

So an ordinary event stores nothing more, but is not free: it builds four keys of the index.

## What failed
- The simulation's check that the index equals the lanes failed in 4 of the first 150 seeds. Appending to a lane rewrote its tail without the index. That looked harmless, since only `next_offset` changes, but after a restore the value that is read back also has a lost attempt.
- The check also assumed that a restore only ever moves a head to an earlier phase. A reserved head that is not prepared yet moves back to unsent. So a leader takes a lane's key from stored values only.
- A restore from a backup withholds obligations when they are read, which makes a head due that is scheduled for next month. The old pass read everything and hid that. Such a restore now repeats the migration.
- The first version did not recognise a stream with one lane in each of many accounts. After a change of leader it filled the cache, and later accounts waited a minute for its lanes to age out. A phase now also counts its streams, and a cursor passes over such a stream's entries. While they exceed the cache, it reads them again a second after each pass.

## Known gaps
- Deadlines are one queue by time, so a mass expiry delays later expiries. No expired obligation is sent meanwhile.
- `oldest_open_age` now covers cached heads only, so it is a lower bound beyond the cache.
