# A conformance suite that does not measure time

**Problem.** Workers in other languages will be written against `docs/reference/worker-protocol.md`, and a wrong one can commit wrong state without any error.
The suite has to fail such a worker, pass a correct one on oversubscribed cores, and take about a minute.

| Option | Why not, or why |
|---|---|
| Only real nodes, judged by their API | A node sends a stale `base_epoch`, two deliveries of one host or an exclusive delivery only after a race or several crashes, and it hides a second result. Not built |
| Only a scripted node | It would test the author's reading of the page, and not what nodes do. Not built |
| Real nodes behind a proxy that validates every frame and can add deliveries | Chosen. Effects, timers, crashes, rollbacks and drains go through the nodes, and each race is one injected message |

**Ordering without clocks.** The processor's `call` operation fetches its next operations from the suite, which holds the response. So "runs", "waits" and "was never called" are facts.
A step that must happen has a timeout of 60 s. One that must not is watched for 500 ms, so load can hide a violation but cannot invent one.
The heartbeat check is the exception: it needs 5 of 12 heartbeats in one of four tries.

**Testing the suite.** 40 distortions of the Java worker, most by a second proxy, each have to be reported under one rule. There, a 500 ms watch would be a flaky test, so the expected rule gets a long one,
and a distortion that omits a step gets a short timeout only for its own rule.

**Wrong guesses.**

- The rule that a failure names looked deterministic. In the first run, a distorted outcome failed before the suite had seen the commit of the event that recorded it, so it blamed the outputs. That wait now ends at the appended events.
- A rollback was expected to cost 5 s. With equal `eventTypes` and `stateVersion`, version 1 gets events at once.

**What writing it added to the page.** That a cancellation removes the same event's earlier obligations, the data of timers and outcomes, the rounding of times, exact numbers,
and that a delivery which waits for its host is not declined early by a drain or an exclusive delivery. The Java worker passed every check unchanged.

**Measured** on a shared machine with 32 cores, at a load average of about 170, with 4 cores for each JVM: 77 s for the 27 checks, of which the cluster's start and the first check took 12 s.
