# A trial of the last changes, and of the shorter manual

A model tester that had written none of this code tried the changes after `fe72a352` on real processes, on one busy machine. It found no wrong answer and no lost event.

## Replaced certificates
Three nodes and a worker shared a directory whose `..data` link was swapped, as Kubernetes does. The tester read the certificate that each port served.

| New files | Result |
|---|---|
| Renewed, on an idle cluster | **Bug:** 10 s later, all six ports still served the old certificate. Only a connection started a check |
| The old authority removed | **The same bug:** 8 s later, the peer port accepted one more handshake under that authority |
| Truncated, another key, expired, a foreign authority, no authority | Refused with a warning, and the old files stayed in use |
| Valid, but for another address | Loaded, so new clients failed until the files were corrected |
| Both authorities, new certificates, the new authority alone, with a SIGKILL of each node | The worker reconnected. All 2,287 obligations were fulfilled once, and all 2,265 after the fix |

A thread now checks the files every second, and both cases pass. Checking on the connection's thread was rejected, because a hung file would block an event loop.
A check of the address was not built: a cluster behind a proxy may rightly have certificates without it. The manual now says to renew one node first.

## Token files
- **Bug:** with a named pipe as `--token-file`, the CLI hung at its second read, until the trial ended it after 40 s. Only regular files are now read again.
- A file that held a part of the token for 2 s ended an append with 401 and the right count of stored events. Nothing tells a part from a new token, so the Javadoc asks for a rename.

## Batches after 413
Each run sent 5,000 events through a proxy with a limit of 1 MiB or 100 kB. The proxy refused before or after reading the body, and replaced up to 30% of the answers with 502.
Every run of `append` and `import` stored each event once and in order. One event above the limit stopped the command at its line, and a repeat without the proxy completed the stream.

## `--listed-at`
After a restore, a time from before it left all five withheld obligations as `not_listed`. The time of `surety cluster time` covered them, and the resubmit gave five effects. A future time was refused. Wrong clocks were not tried.

## A deploy's admission period
This ran in virtual time, with `OverloadTest`'s fixture: 4,000 appends and 1,200 permits a second, for 240 s.

| Changes of workers | Accepted a second at the end | Slowest reply at the end | Open obligations |
|---|---|---|---|
| None | 1,117 | 2.6 s | 1,542 |
| One | 1,204 | 2.2 s | 54,231, and steady |
| Every 60 s | 2,520 | 5.2 s | 290,232, and growing |
| Every 8 s | 2,520 | 5.2 s | 315,615, and growing |

One deploy ends. Repeated changes keep the lag control off, because each makes the whole backlog a deploy's, and that takes longer to drain than the last. The fixed window and the 5 s limit still apply.
Ignoring a change during overload would refuse appends in a real deploy, so this is a [known issue](../README.md#known-issues). Whether the code before this change differs was not measured.

## The node's class path
Of the jars that 0.3.0 gave a node, only the harness is gone, and that release's manual names none of its classes for a connector.
The starter project's connector and processor, compiled against 0.3.0, fulfilled 100 charges with an S3 archive and an OTLP collector, both mocks. `archive verify` and `node --prepare` worked.

## Erasure
A planted temporary file with the stream's data was gone when the archive reported `removed`, also with a SIGKILL during the erasure under appends. At `complete`, the data directory had no copy.

## The manual
The tester compared the upgrade steps, guarantees, operations, recovery, archive, erasure, security, processors, connectors, configuration, HTTP API and worker protocol with their longer versions. These facts were restored:

- One lost disk needs no forced recovery. A partition without a surviving log starts empty, and a recovered node also ends a running majority.
- What `--since` and `--until` mean for a restored backlog, and how to correct a wrong denial.
- A new archive protects effects only once it is `active`.
- `when_overdue_in_doubt: finish` can cause a late effect.
- A node checks certificates by its own clock, and its token and keys belong outside the data directory.
- A deleted pod's container can still run, and Slack posts a reply to the channel if its parent was deleted.
- Why the new connector fields must wait for the last node.

Two sentences contradicted the code: that a node loads certificates within seconds, and that `node --prepare` fills `SURETY_CACHE_DIR`. The steps for replacing an authority lacked its removal.
