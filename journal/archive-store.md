# The archive's objects: cuts, fences and deletion

A restore must contain everything that a writer was told is archived, while uploads, joins, other restores and deletion run at the same time. The store offers one
primitive, a conditional PUT. [storage-format.md](../docs/internals/storage-format.md#the-archive) has the result. Unless a number is given, an option was rejected by reasoning, and not built.

## Decisions

| Problem | Rejected | Chosen |
|---|---|---|
| Finding a group's cut | Read every object and join the ranges. Three nodes write up to 18 million objects in a week, and each new leader needs the answer | Each object repeats its run's archived index for every group. The cut is the maximum over the runs' last objects. A restore that cannot reach it reports damage, so a hole is not taken for the end |
| A base that closes a gap | Count a base once its manifest exists. A manifest can complete after the fence, and its node would then act on an index that the restore lacks | A base counts once a log object reports it |
| Finding a run's end | A binary search with GET takes a missing object for the end. One list is as long as the run | Two short lists, with 1,000 objects under each prefix |
| Deleting beside a fence | Keep each run's last object. A paused fence then writes its terminal object into a freed key, and the writer goes on. It also keeps erased data forever | A conditional record before each deletion. A fence ends that sequence too, and readers repeat if it has changed |
| Large files | Multipart uploads need their own cleanup and conditions | Chunks of 4 MiB in plain PUTs. Equal hashes are shared with the previous base, after a reservation that deletion honours |
| Reading a group's entries | One pass for each group reads every object once for each | Cursors that share one pass, and a linked list of spans in the objects' headers |

## Wrong guesses
- The first fence only retried at the next sequence. A writer that is closer to the store than the fence stays ahead forever. The fence now leaves a stop request, which a busy writer looks for once a second. Safety does not depend on it.
- The first restore compared its request id only with the newest history, so a late node of an earlier restore fenced a later cluster.
- The error for damage advised restoring to an earlier time, but the search for that time failed on the same object. It now steps over damaged objects that it does not need.
- A test's first PUTs to SeaweedFS failed in two runs. Waiting for one plain PUT did not help: the first 16 concurrent conditional PUTs after a start took up to 15 s, and later ones under 1.5 s. The test's server now sends such a burst before it counts as started.

The first three were found by reading, and each has a test.

## The simulation
`ArchiveSimulation` runs the blocking production code on virtual threads, one at a time, against a store whose requests pause, fail, lose their response or take effect late. It has found no bug in the unchanged code.
Of 34 mutants, its first version missed at least two in 300 seeds. It did not check the time of a cut, and every base shared all its chunks, so that no reservation mattered. With both changed it detects 33.
The last needs two deletions and an upload in one order, which 700 seeds did not reach, so a scripted test detects it. The simulation leaves out the writer's thread, read-ahead and the real stores.

## Rates
[Measure.java](experiments/archive-store/Measure.java), three alternating runs with 4 processors for the JVM, on a shared 32-core virtual machine with a load average of 27 to 52. SeaweedFS 4.18 ran on loopback without fsync.
The base has 512 MiB, and the log 512 MiB in entries of 4 KiB for 16 groups. Reads came from the page cache. Nothing was measured against AWS or over HTTPS.

| | Directory | SeaweedFS |
|---|---|---|
| PUT of 10 KB: median; p99, in ms | 0.9 to 1.1; 2.8 to 8.2 | 6.1 to 7.6; 8.4 to 14.5 |
| Log upload, one object in flight, MB/s | 374 to 396 | 64 to 69 |
| Base upload, MB/s | 443 to 457 | 187 to 330 |
| The same base again, which is only hashed, MB/s | 2,107 to 2,217 | 1,068 to 1,683 |
| Base download with fsync, MB/s | 803 to 909 | 509 to 599 |
| Log read, MB/s | 1,712 to 2,335 | 1,195 to 1,363 |
| Reading the cuts of one run, ms | 29 to 45 | 72 to 107 |
| Fence and plan, ms | 65 to 119 | 470 to 558 |

The AWS SDK adds 12 MB of jars, with Apache's HTTP client and without Netty's. Only an `s3://` URL uses them.

## A timeout in the test of paging
`S3StoreTest` failed once in a full test run: on busy cores, the fourth attempt of one of its 1,010 concurrent PUTs exceeded the default 5 s. Why SeaweedFS was that slow is not traced.
The tests against the real server check content, so they now allow a minute. The product's default is unchanged, and `S3FaultTest` tests timeouts.
