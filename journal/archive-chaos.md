# The archive under fault runs

The archive's only test on real processes under load was [a script](archive-trial.md) with fixed steps, 65 events/s and no concurrent fault, which CI did not run. A model tester that did not write the archive moved its faults into `surety chaos`.

## Checking across histories

| Option | Why, or why not |
|---|---|
| A second checker that identifies work by its payload, as the script had | It repeats the first, and knows no processor's state or order |
| Excuse every append from the last seconds before a disaster | It needs a limit in seconds, which depends on the machine, and it hides a kept event that moves |
| **Read the restored streams before any append, and void only the acknowledgements of what they lack** | Chosen. The checker is unchanged, and compares the providers' whole log with the last history |

Only appends from a minute before the archive's reported end may be lost, because the manual has producers repeat those. The last history has each event once, with exactly its obligations.
So a payload that any history sent under another key is an `UNRECORDED_EFFECT`, and one under the same key a `DUPLICATE_EFFECT` or `CHANGED_REQUEST`.
A keyed provider would hide a send for a lost event if the repeat got the same offset, so `LOST_EVENT_HAD_EFFECT` tests that directly, by the payload's event id.

The node faults assume three nodes and fixed ports. A restore on another number therefore uses a second cluster for a few seconds, and then restores back. That also gives the second restore, and an old cluster beside each of two restores.
The store's faults use the disk's `LD_PRELOAD` library a second time, so a PUT can fail or hang after its file is visible.

## The checker detects each kind
`RestoreCheckTest` adds each fault to a recorded restore. On real processes, with one class of the build replaced:

| Removed | Run | Violations |
|---|---|---|
| The barrier | One `lose_all_disks`, 2,311 obligations | 38 `LOST_EVENT_HAD_EFFECT`, 12 `DUPLICATE_EFFECT`, 4 `FORBIDDEN_EFFECT` |
| The wait of a read for the archive | Two `lose_all_disks` with `hung_archive` | 2 `LOST_OUTCOME`. An earlier run with two restores beside an old cluster found none |
| The verdict of the image check | `old_images` and `recent_images` selected | `NO_RECOVERY`, 8 `DUPLICATE_EFFECT`, 295 `UNRECORDED_EFFECT`, and 519 `LOST_EVENT` since no restore followed |

## Runs
The machine was shared, at a load average of 36 to 320 on 32 cores, so these say nothing about times.

| Runs | Restores | Result |
|---|---|---|
| Seeds 1 to 3 with chosen faults, at 100 to 150 events/s | 10 | No violation |
| Seed 11 on SeaweedFS 4.18, without faults of the store | 5 | No violation |
| Seeds 101 to 105, 203 to 206 and 302, for 150 to 200 s each, with node, store, worker and provider faults. Two use the vendors' formats | 21 | No violation |
| Seed 301 | 4 | No wrong effect. `NO_RECOVERY`, because the run did not repeat an `archive enable` that a failing store made the cluster refuse. It does now. And one worker exited with status 129, which is SIGHUP. It was paused just as the shell that had launched the run exited, which is the likely but unproved cause |
| Seeds 303 and 304 on `861ef406`, with chosen faults. The second has 417 events/s | 2 | No violation |

No run had TLS, or the default list of every fault.

These ran once each as extra steps of the script, before it was deleted:

| Case | Result |
|---|---|
| A forced recovery from one survivor, then the loss of every disk | Exact from the recovery on |
| The same on a restored cluster, while the archive is unreachable | No effect until the archive returned. No violation among 3,384 obligations |
| 640 MiB in one stream with a retention of 1 s: a base by size, a restore beside the running cluster, and a second restore | No violation among 8,798 obligations. The first history shrank to 112 KiB |
| Images from before a `disable` | No call. Nodes exit and name `--restore`. A restore from the archive reports the loss |
| Images from before a `disable` and an `enable` | No call. Every node exits as fenced. The restore is exact |
| A reboot, and then an image, of a cluster of one node | Effects resume. The image makes 20 lookups or aborts and no send, and exits |
| Images from before `enable` | Providers pause, but see below |

The base that follows every 6 hours was not waited for. True images of five nodes were not tested: two of them were detected as copies, which gave the second find below.

## Finds

| Trigger | Consequence |
|---|---|
| Images from before `enable` start and pause. The operator sees no archive, and enables the same URL | That fenced the true history. A later restore called itself exact, and repeated 204 effects |
| Copies of the disks are detected, without `--restore` | As documented, the cluster starts a recovery that loses history, and fences a complete archive. A restore from it is then exact only from that recovery, and producers that repeated their appends repeated 7 effects |
| Images from before a `disable` and an `enable` | The error says that the archive is fenced, and names no remedy |
| Following the disaster procedure with `cluster up` | It works. After the confirmation, `cluster status` does not show that providers are paused, and nothing says which of them an operator had paused before |
| The systemd unit has `ProtectSystem=strict` | By reading, no archive directory was writable. The unit now names one |

## Wrong guesses
- A hard link to `marker` is not enough for an image. A node empties a shared marker when it renews it, so the image was detected as a copy and started a recovery. The script had the same race. The fault now writes the content back into the linked inode.
- The demo first counted the expiries during its disaster against the limit of 5%, which no other outage does. At a load average of about 200 it failed with 5.4%. How many of those preceded the disaster was not recorded.
- CI's run first had `slow_archive`. One of its restores then took 44 s of the 120 s allowed, since each object's read syncs its directories. CI's run now has no fault of the store.
