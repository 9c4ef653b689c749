# Time that a majority confirms

## Problem

Each leader dated its entries, and ended TTLs, by its own wall clock. With one leader 30 s behind, its events were dated 30 s early,
and the next leader expired their obligations unsent: TTLs of 10 to 30 s lasted 1 s. A leader that was ahead did the same to every other leader's events, and
fired their timers. The audit's clock-skew run showed it as 46 `early_expiry` violations. They had been explained as a checker that was stricter than
the promise, and the simulation accepted any expiry within twice the largest offset. The promise was what was wrong.

## Options

Only the last was built. The others were rejected by a counterexample, most of which are now mutants in `ClockMutantTest`.

| Option | Why not |
|---|---|
| Move leaders off a node whose clock is wrong | It expires obligations between the step and the move, and an expiry is final. With +60 s, -1 h and 0, one node would lead everything |
| Stop a node whose clock is wrong | The same window, and one wrong clock plus one dead node is an outage |
| Never let a partition's time decrease | One step ahead lasts for ever: history scans start after the effect, and key windows stay open while time stands still |
| Followers vote on each entry's time | A cost for each entry, inside the Raft library |
| The median of the wall clocks, as one number | With one node down, the median of two is one clock again |
| A range from a majority of wall clocks | Right, but with one node down and one clock a day ahead, events are dated a day ahead, and their timers wait for a day |
| The same, decided by the node's own last confirmed time | A suspended virtual machine stops both of its clocks, so its own history agrees with its wrong wall clock |
| **The same, narrowed by a majority of last confirmed times** | |

## Design

`ClusterClock` is pure. The status exchange, every 200 ms, gives it each peer's wall clock and *holdover clock*: the last confirmed time, continued
on the monotonic clock. A reading is a range as wide as its round trip, intersected with the previous one, so a slow exchange loses no precision.

- The lower bound is the latest time that a majority has reached, and the upper bound the earliest that a majority has not passed. For three nodes both are the median.
- The same bounds of the holdover clocks are clamped into that range. So they decide between two wall clocks, and can never outvote a correction.
- A peer whose range contains the local reading confirms it exactly. So a healthy node dates events by its own clock, as before.
- The majority is that of the nodes heard in the last 3 s, and at least two. A majority of all members would stop a partition
  that has its quorum while most of a large cluster is down, and would need an exception for forced recoveries.
- Between estimates, and without readings, time runs on the monotonic clock. A local step has no effect even before the next exchange.
  A read is a volatile load and two clock reads. Nothing is added for an event, and an entry grows only while the bounds differ.

| Decision | Bound |
|---|---|
| The date of a record, a not-after time | Upper, so that nothing which counts from a date is shortened |
| The expiry of a token | Neither is safe. The node's own holdover clock if a majority has confirmed it, otherwise 503 between the bounds |
| Expiry, timers, not-before times, `doubt_timeout`, cleanups | Lower |
| A key window opens; a lookup range starts | Lower. The range's start is lowered again, by a commit, if time steps back |
| A resend under a key | Both must be within the window. The window closes for good only if neither is |

## What the first design missed

- Closing a key window when *either* bound is outside is conservative, but final. A disagreement of 200 ms, while the nodes restart one after
  another, would have turned doubts into `outcome_unknown`. The window is now suspended. Also, a starting node waits up to 5 s for a
  third clock, and its peers keep their estimate meanwhile.
- The first version omitted the reading from the reply, so no cluster of several nodes became ready. Five node tests timed out, which at least showed that an unconfirmed node is not ready.

## What remains

If a node restarts with a wrong clock while another is down, two clocks disagree and only one has a history. That is indistinguishable from the
suspended machine above, so both bounds stay. Refusing appends then would make a wrong clock an outage. The cost is in docs/guarantees.md.

A minority whose nodes have all rebooted has no confirmed time at all, and [waits for a majority](bugs/rebooted-minority-of-wrong-clocks.md).

## Checks

- The simulation runs `ClusterClock` over its lossy network. In half of the seeds one clock steps by up to 10 days, and in the others two or three step by up to 45 s.
  Dates, expiries, timers and not-before times are checked against the true time, within the exchange's timeout of 1 s plus the error of a wrong majority.
  An offset that no majority can decide is reduced to 45 s, because a run cannot wait for days. Seeds 0 to 1,999, and on later code 2,000 to 9,999, had no violation.
- The audit's clock-skew run [passed](audit.md#run-20-clock-skew-with-confirmed-time) at its first attempt.
- One new test was wrong at first. It expected an expiry to the millisecond after a correction of a day, but a deadline that was beyond the horizon
  is found by the next rescan, up to 30 s later. The obligation is not sent meanwhile.
