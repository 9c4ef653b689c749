# Finding the heaviest streams

An operator could see that a cluster was busy, but not because of whom. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Counters in the stream's head | Exact, but a write for each call, a new format, and a scan to rank them |
| Space-Saving with a heap for each figure | Four tables, and a heap operation for each event |
| Keep the largest counts when the table is full | Old counts keep out a stream that has just become heavy |
| **Misra-Gries with batched decrements** | Used. One hash lookup for each count, and four sorts of 512 numbers for every 256 or more new streams |

`UsageCounts` keeps the true count beside the decremented one, so a stream that was never evicted is exact. Two periods of 30 s give a sliding rate without a timer.

A metric with the top five would get new label values at each scrape under an even load. So a stream needs 5% of the total to get a series.
A token with a prefix is filtered on the leader, before the ranking. It gets no total, which would show the other streams' load.
