# Reading a head and a state once for an event

## Problem
In `deploy-production`, heads took 4.6% of the nodes' samples, and the splice of a commit 2.2%. With 16 processors on a stream, every step handled the state of all 16.

All figures are from a 32-vCPU Intel machine whose other cores were busy. Its speed varied by 40% between minutes, so a change is judged by its share of the nodes' samples in async-profiler, from the kill to the last effect, in one run each.

## Kept

| Change | Before | After | What it costs |
|---|---|---|---|
| A parsed head keeps the result of applying the deploys since it was written | 1.2% | 0.7% | A second head object until the next write |
| Heads that are behind have 6 MiB beside the 4 MiB of parsed heads, in the order in which they fell behind | 3.3% | 1.2% | Up to 6 MiB for each replica with a backlog. It shrinks with the write buffer |
| A delivery keeps the stored values that it has read, for the splice of its commit | 1.6% | 0.1% | Up to 4 MiB for each leader |
| A delivery's newest record stays with its head until the commit | 0.4% | 0.1% | Counted in the heads' limit |
| JSON is validated on an array that ends in zeros, and not on a `ByteBuffer` | 1.3% | 1.2% | A copy of the value. **Within the noise** |

A backlog is served in the order of its appends. So the old cache, which evicted its oldest head, evicted exactly the next one to be delivered, and had no hit at all once a partition's backlog exceeded 2,400 heads.
Now the oldest heads stay, and a head that finds no space is encoded at once, while it is still in the processor's cache.
