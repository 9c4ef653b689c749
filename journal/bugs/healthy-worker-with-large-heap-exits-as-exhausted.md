# A healthy worker with a large heap exited as if it were exhausted

- **Script:** `workers__healthy_worker_with_large_heap_exits_as_exhausted`. **Found by** a tester of the resource bounds (a model). No release had it.
- **How it showed:** With `-Xmx4g`, a worker exited with "The heap is still full after 32 collections" once garbage had nearly filled the old generation. No full collection had run.
- **Cause:** [`GcOverheadLimit`](exhausted-heap-stops-a-worker-for-a-minute.md) counted young collections too. Its threshold of 2% of that heap exceeds the young generation, so each of them looked futile.
- **Fix:** It counts only the serial collector's full collections. With another collector it does nothing.
- **Test:** `GcOverheadLimitTest.ignoresYoungCollectionsOfANearlyFullHeap`, with a real heap.
- **Cost:** None known.
