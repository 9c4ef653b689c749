# Proving that a sender has exited

An unanswered call to a provider without keys or an enforced deadline can be repeated only after its sender has stopped. A node used to
answer "stopped" for every boot id but its own. The audit found by reading that this is false when an operator replaces a machine that
is only suspended. The simulation had missed it, because a node there had one process at a time.

## Options

| Option | Verdict |
|---|---|
| Document "power off the old machine first" | The earlier state. An operator often cannot reach a machine that needs replacing |
| Always wait `max_sender_pause` | Safe, but every SIGKILL would block the lanes with a call in flight for 10 minutes |
| A list of boot ids in the data directory | Unsound: a copy of the disk has the list too |
| The same, with the machine id or the firmware's UUID | Unsound: a clone can keep both |
| The process records its own stop | Sound on any copy. **Used**, for a reboot after SIGTERM |
| The lock of the same device and inode under the same kernel boot id | Sound: a live process keeps the lock, and its inode number cannot be reused. **Used**. It works across containers, but not with a wiped disk |
| The attempt names the kernel boot id, pid namespace and pid, and that pid is unused | Sound, and needs no disk. **Used**, for wiped, old and corrupt disks. It adds about 13 bytes to an attempt |
| The same, with the process's start time | It would only avoid the wait when a pid is reused, and a time namespace shifts the start time that `/proc` shows. Not used |

A reboot after a power loss cannot be told from a start on a cloned disk: both show the old record under a new kernel. It gets no
proof. That costs `max_sender_pause` for the lanes that had a call in flight to such a provider, and nothing for any other lane.

A snapshot of a machine's memory duplicates the sender itself, after its lease check. No protocol on the sender's side can help there.

## Checks

In a quarter of the simulation's seeds, a machine can be suspended between its lease check and its write, and be replaced. The mutant
`REPLACEMENT_STOPS_SENDER` is the old rule, and must break a promise. `ProcessHistoryTest` checks each proof, and each case that resembles one.
