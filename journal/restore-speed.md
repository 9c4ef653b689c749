# How long a restore takes

`restore` stores 10 GB, and its floor is 120 s from the start of the nodes to the first effect. Three nodes share 12 cores and one disk, and the store takes 50 ms for each request.

| Build | Data | `recovery_ms` | Read from the store | Machine |
|---|---|---|---|---|
| Partitions applied in parallel, 21 requests in flight instead of 8 | 2 GB | 49,554 | 11.2 GB | Shared, with a load of 150 |
| Also one read of the log before the fence instead of two, and parsing without copies | 10 GB | A node ran out of heap | | Idle |
| Also copied queue entries, and a base after a quarter of the size in log | 1.6 GB, 768 MiB of heap | 81,922 | 13.8 GB | Shared, with a load of 100 |
| The same | 10 GB | **171,991** | 67.5 GB | The host withheld 2,183 s, against 3,495 s of CPU time |
| Also all bases downloaded together, and verified while the log is read | 10 GB | **66,592** | 66.6 GB | The host withheld 40 s, against 2,688 s |

The last two rows do not separate that change from the quieter host, which probably explains most of the difference.
Each is one run, without a violation. The four that finished lost at most 87 ms of appends, and left nothing for an operator. No change was measured alone, and neither was the first, serial version.

## A wrong guess
Parsing without copies made each queued entry retain its whole object of up to 8 MiB, while the queue counted only the entry. The queue now holds copies.

## Where the 172 s go
| Step | Seconds | Work |
|---|---|---|
| Verify | 43 | One node reads and hashes every base, and reads the log |
| Create the cluster | 5 | |
| Rebuild | 110 | Each node downloads and syncs 10 GB, one partition after another, then reads the log, applies it, and verifies each snapshot on one thread |
| Elect, and confirm | 5 | |

Each of the four passes reads about 17 GB. Groups share log objects, so a pass reads all of the log since the oldest base.

## How often to take a base
A base was due after as much log as the group has state. A restore then applied half of the data on average, at about the speed of the first load: 55 MB/s here.
With a quarter, it applies an eighth. Compaction rewrites most files between two bases, so the archive grows: 29.7 GB were written for 10 GB of events.

## Not tried
- Verifying on all nodes, each with what it downloads anyway. The fence would then have to wait for all of them.
- Applying one partition while another is downloaded.
- Bases of one node's groups at the same time, so that less log is read.
