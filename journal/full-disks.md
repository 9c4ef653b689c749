# Full disks

## Problem

Any failed write ended the node, and a start writes too. Replicas hold the same data, so all disks fill together, and reads and open obligations
stopped with the appends.

## Decision

Three steps, each for when the one before was not enough:

1. Below a threshold a node reports `disk_full`, and stops compacting. Appends are refused only where no majority has space. Refusing them for any
   full replica would let one disk stop the cluster. The threshold includes the largest database, because a universal compaction rewrites all of it.
2. A reserve file is released in parts of three eighths, so that a part is left for a start after the disk has filled again.
3. A write that gets `ENOSPC` waits and is repeated whole. Closing the replicas instead would have stopped reads when every disk is full.

## Wrong guesses

Both were found with three nodes on small tmpfs mounts, after the test with the `LD_PRELOAD` library had passed.

- **Release the reserve as soon as space is short.** `dd` then took it as fast as it was released. Two nodes had none left, and could not start until
  files were deleted. The release now waits until the disk has been at zero for 250 ms, or short for 5 s. A program that never stops writing still takes all of it.
- **RocksDB resumes by itself.** With RocksDB 11.8.1, all 12 databases still repeated the old error four minutes after the disk had grown to 2 GB.
  Reopening them hung in `close` in two runs of three. Native stacks showed 11 threads in `WaitForBackgroundWork` and a flush job that was still running. Our reading is that
  the recovery waits for a flush that is rescheduled for as long as the error stands. A listener now vetoes that recovery (three runs of three recovered), and the replica
  is reopened once there is space; its log has everything that the database lost. The process test now writes more than the buffers hold afterwards.

On three disks of 400 MB, appends were refused with about 105 MB free. The disks were then filled, the nodes killed, and the disks filled again.
The nodes started, answered reads, fulfilled all 350 open obligations with 350 calls, and took appends again when the files were deleted.
