# A suspended machine can send a duplicate, and a cgroup freeze was untested

Both were known from [the work on paused senders](../sender-pause.md).

## A cgroup freeze

`SenderPauseIT` ran once with its preloaded library changed: just before the write, the node moved itself into a freezer group of cgroup v1 and froze it.
The test thawed the group after another node had resent. Both contracts passed, with one effect each. The group was `FROZEN` and the process still existed until the thaw,
so that freezer delays the kill. docs/guarantees.md now says so. The freezer of cgroup v2 was not tested. The variant needs root, and is not in the suite.

## A virtual machine whose clocks all stop

No system can do better without the provider's help. Take two runs in which a sender stops answering just before its write. In one its machine is destroyed, and in the other suspended.
The other nodes see the same in both, so they either never resend, and the first run never settles, or they resend in both. The suspended sender sees no time pass, and any check
can precede the suspension, so it writes. Only the provider can then refuse the request, by `enforces_deadline` or by a key that it still has.
A second model checked this argument. A check after the resume, against another node or a corrected clock, does not help, because the write needs no further instruction of ours.

docs/guarantees.md states the assumption: no such suspension in a send outlasts `max_sender_pause`, or the margin of `key_retention`.
