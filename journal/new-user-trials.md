# Trials as a new user

The documents had been written by the authors of each part, and nobody had followed them from the outside. These trials used the unpacked
archive and `docs/`, in directories outside the checkout, with an empty Maven repository. They were made by a model, on one machine over
loopback. It had read the launcher, the harness and the TLS options for the packaging work, so it was not wholly ignorant. It opened
other source only to fix a stumble.

## Packaging

| Option for the Maven artifacts | Verdict |
|---|---|
| `mvn install` in a checkout, as the manual said | Needs the checkout, a JDK 25 and protoc's download, and left out the client |
| A second archive | Two files whose versions must match |
| A file repository inside the one archive | Chosen. A project names it in `<repositories>`, and it can be uploaded as it is |

The BOM has no parent and is outside the reactor. With the parent, a user's build would import our versions of JUnit, Netty and Vert.x too.
The cost is a second copy of the version, which `bin/package` checks. The archive is 142 MB, of which RocksDB's jar is 88 MB.

`surety demo` passed with 0 violations from a clone of a `file://` URL, and from the archive after that clone was moved away.

The fixture of the data directory is 69 KB. The first one was 243 KB and held the machine's paths, both because of RocksDB's `LOG` files.
It has one node, table files from a clean stop, and a log tail from a SIGKILL. It has no snapshot. A rolling restart under load
(`NodeProcessIT`) and the refusal of an unknown format (`DataDirectoryTest`, `LogStoreTest`, `PeerNetworkTest`) already had tests; a
refusal by the real process was added.

## A processor and a connector

The files of `writing-processors.md` were extracted by a script, so the trial ran the manual's exact text, with other ports.

| Stumble | Fix |
|---|---|
| The manual needed a checkout | The archive's repository and BOM |
| The connector example had no imports, lookup, mock or configuration, and left the meaning of `Evidence` to the source. A lookup had to be guessed | A complete connector in `writing-processors.md`, and tables in `connectors.md` |
| `cluster up` could not load a connector at all | `--connectors` |
| An event without `cents` parked its stream with "Cannot map `null` into type `long`". The table showed no field name | The first line names the field |

Afterwards both tests passed, and an invoice was fulfilled through the connector on three nodes. A lookup changed to report `absent` for any
error status failed the conformance suite, which named the case. A forgotten or misspelled `--connectors` named its cause.

## An operator

Three nodes were started as in `security.md`, each in a directory with only its own key, and with a `providers.yaml` that had a byte-order
mark and CRLF. The provider was a small script that logs each key.

| Step | What the CLI showed |
|---|---|
| The provider was killed | `obligations list`: `circuit_open`. `explain`: seven attempts, each "Connection refused" with the address |
| It applied a charge and never answered, and was paused | `in_doubt`. `cancel` was refused with the reason. `resolve --fulfilled` recorded the outcome and the operator |
| The same for a provider with only `request_lifetime` | `outcome_unknown` after 7 s, and the lane moved on |
| It returned | The backlog drained. Its log had 15 keys for 15 obligations, each once |

| Stumble | Fix |
|---|---|
| Resolving an `outcome_unknown` left its state unchanged, which looked like a failure | By design: it adds a note. `cli.md` now says so |
| An `http` URL for a TLS port gave "header parser received no bytes" | The client suggests the scheme |
| `--cluster DIR` did not trust the authority of the new `cluster up --tls` | It reads `ca_file` from `cluster.json` |
| `operations.md` said to watch replicas in `cluster members`, which has no such column | `cluster status` |
| `guarantees.md` sent the reader to `testing.md` for the simulation, which it did not describe | It has a section now |
| During the outage `providers list` showed "29" seconds to drain, because failed probes count as calls | Only documented |
| With one target, an outage of the whole provider shows as `failing targets: 1`, and the error is only in `explain` | Not changed |
| Over TLS, appending one event takes about a second and prints a progress line | Not changed |

The console was not used in this trial.

## Bad input and the public interfaces

Each of these got an error that named the cause, and the line or field: malformed JSON, a missing `id` or `type`, a reserved type in a batch,
a wrong content type, an event over 1 MiB, bad query parameters; UTF-16, Latin-1, CSV and empty files; a tab, a missing unit, a missing
contract and a literal secret in the configuration; a wrong token, scope, authority or host name; a port or data directory in use. An
unknown provider parked its stream and listed the known ones. A byte-order mark and CRLF made no difference in events, request bodies, the
configuration, token files or the authority's file.

Each `command` of `cluster.json` was run from `/` with only `PATH` set. A node was ready in 1.9 to 2.8 s after a SIGKILL, after its directory
was deleted or emptied (each node in turn), and after a SIGKILL of every process. The stream and the processor's count were exact each time.

## Release 0.4.0: hotel bookings

A model tester that had read only the README and `docs/` of the unpacked archive built bookings with a wait list in TypeScript, on three nodes over
loopback and against its own mocks. Both processors compiled and ran at the first try.

| Used | Result |
|---|---|
| `rest` with a deposit and a refund, and tokens that expired after 6 s | A decline had its code. At the one count, after 13 bookings, the mock had 6 deposits, each once, and had refused no token. One reply was dropped on purpose |
| A `repeatable` call | A result of 900 KB arrived. One of 3 MB was abridged and parked its stream, with an error that named `abridgedResult` |
| `sendEvent` in both directions, waits, `min_offset` | The waiting guest got the room after a cancellation |
| Imports with and without `--keep-timers`, `timers list`, `timers restore` | As documented |
| A collector mock | It got `append`, `process`, `obligation` and `send` spans. Their parents were not checked |
| A canary at 25% that threw for some events | It parked 5 streams. Within 3 s of `abort` 4 had continued, and the fifth by the next look |
| `streams retention 5s`, `streams storage` | 1,050 of 1,062 records went. The rest were behind open obligations and parked streams |
| Erasing three guests | No node's file had the two that had sent no event. The third's name stayed in the hotel's state |

It also tried 32 changed configuration files and about 40 wrong options and parameters. Most got a message that named the cause.

| Stumble, worst first | Fix |
|---|---|
| A retention rule for `guest-*` was accepted and matched nothing. As an `off` exception, it would have let a shorter prefix delete the history | A final `*` is refused |
| `/v1/guests/${target}` was accepted, and would have sent a `$` before the id | It is refused |
| The confirmation of `streams retention 6m` said "6m", which reads as months | It says "6 minutes" |
| Every error inside an operation had the line of `operations:` | It has the line of its key |
| `providers apply --dry-run` printed all operations twice, as JSON in one row, for one changed path | One row for each key that differs |
| A misspelt operation was explained with "Check the credentials and the URL" | The hint appears only if no call has reported a cause |
| No table showed why a stream is not trimmed, or a decline's code after `append --wait` | `processors status` and `append` do |
| A wait that ended as `unknown` advised running it again | The advice is gone there |
| `{account}` in a resolver's URL gave "Illegal character in path at index 30" | The error says that the account is appended |
| `y` at a confirmation gave "the answer differs" | The error names the expected answer |
| `streams storage` showed 0.43 MiB for a prefix with two results of 1.2 MB together | It samples. `retention.md` states the limit |
| `erasure.md` promised that no file has the name, and advised erasing the hotel too | It names the exception, and advises ids |
| `typescript.md` did not list an outcome's fields | It does |
| `timers list --processor gest` prints "No timers", `/guests/:target` is a literal path, and a dry run accepts a secret that no node has | Not changed: each is valid input |
| `processors promote` succeeds while the new version has no worker | Not changed. Its answer says that the highest version with a worker runs |
