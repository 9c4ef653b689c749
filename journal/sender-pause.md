# A sender that stops between its lease check and its write

## Problem

A provider without keys can be sent a request again only once the first can no longer arrive. For a sender that is never heard from again,
the next leader waits `max_sender_pause`. That was an assumption: a process that got SIGSTOP just after its lease check wrote its request whenever it
was continued. The same held for a provider with keys and a pause beyond the margin of `key_retention`.
`SenderPauseIT` stops a real node inside `write`, with a preloaded library. Without the timer, the provider observes two effects under either contract.

## Options

No check in the process can close the gap, because the pause can follow the last check. Only the last option was built.

| Option | Why not |
|---|---|
| A watchdog thread | It is stopped too, and races with the writer afterwards. So does a `SIGEV_THREAD` timer that closes the socket |
| A watchdog process | A frozen cgroup contains both. It also doubles the processes to supervise |
| `TCP_USER_TIMEOUT`, `SO_SNDTIMEO` | They start at the write, which is the late part |
| `alarm` or `setitimer` | Their clock stops in a system suspension, and another thread can take the signal while the writer runs |
| A timer that a heartbeat always postpones | It kills a paused node that has no send pending |
| **A `CLOCK_BOOTTIME` timer for each event loop, set to the earliest deadline of its sends** | |

## Design

- The order is: check the lease, set the timer to an absolute time, check the lease again, write. A pause before the second check sends nothing.
- The deadline stays until the response starts or the socket is closed. Bytes wait in Netty's queue, in the TLS handler and in the
  socket buffer, from which the kernel retransmits for a stopped process. The sockets have no linger time, so the exit discards them.
- A running process must never meet its deadline. If the configured values are shorter than `call_timeout`, it aborts an unfinished write
  halfway to the deadline, and a finished write moves the deadline to 5 s after the call's timeout.
- For that reason the next leader now waits for the longer of `max_sender_pause` and `call_timeout`. No wait became shorter.
- Sends with `enforces_deadline`, lookups, aborts and prepare calls are harmless when late, and set no timer.
- The first process of a pid namespace ignores a SIGKILL from inside it, and a container's JVM is often that process. There the timer sends SIGALRM, with the C library's
  `_exit` as its handler. The signal is directed at the writing thread, which therefore exits before its next instruction.
  That process ends only once it is continued, so what its socket buffers hold meanwhile counts as being in the network.
- `System.nanoTime` stops in a system suspension, so a lease from before one looked valid after it. The lease check now compares it with
  `CLOCK_BOOTTIME`, and refuses such a lease. Reading `CLOCK_BOOTTIME` everywhere would have put a foreign call on every hot path.

A virtual machine whose clocks all stop cannot know that it was suspended. That remains an assumption, as does any pause on a system other than Linux.
A real system suspension was not tested. [A cgroup freeze was](bugs/suspended-machine-sends-duplicate.md).

## Cost

Setting and clearing the timer, with both checks for a suspension, took 1.0 to 1.2 µs in five loops of 500,000 on a shared virtual machine.
Linking the functions took 59 ms, which the event loops do while the node starts.
