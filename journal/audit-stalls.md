# The audit's mocks measure their stalls

## Problem

[On oversubscribed cores](audit.md#runs-22-to-24-on-oversubscribed-cores), 10 wrong effects had no proved cause. The mocks assumed that they read a request within four ticks of their event loop.
But a starved loop can keep ticking while connections wait in its accept queue, so that assumption measured nothing.

## Options

| Option | Result |
|---|---|
| The kernel's receive time, as in `repro/history_load.py` | Node.js has no API for it |
| Drop a request that may be late | It would hide the cause that was to be learned |
| A probe through the server's own accept queue | Chosen. A request was written no earlier than the last probe that was read before it |

The probe gives an upper bound, so a `stall` entry says that a mock may have broken its contract for a key. The checker lists such keys apart and exits with 3, never with 0.
The first version also logged late timers of the lookup lag, 17,884 in one run, which excused far too many keys. Visibility is now computed at the lookup, and needs no timer.

## Runs

Three nodes, a worker, both mocks and the recorder ran 100 s with bursts on two cores of a busy machine, without any injected fault.

| | Obligations | Sends that may have been late | Wrong effects | Stall for the examples | Other violations |
|---|---|---|---|---|---|
| First version | 103,987 | 10,017 | 10 duplicates, 1 effect without fulfillment | 5.1 to 7.9 s | 0 |
| Final version | 104,044 | 5,452 | 1 duplicate, which also reordered its lane | 7.9 s | 0 |

In each duplicate of the first run, the first send took effect 3.0 to 4.6 s after it was read, by the mock's deliberate delay, and may have waited up to 3.7 to 7.8 s before that.
For three keys the mock read a lookup before the send that caused it, which shows that wait directly. This is the pattern that the 10 earlier effects fit. Their own logs have no probes, so their cause stays unproved.
