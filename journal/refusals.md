# Telling a correctable refusal from invalid work

**Problem.** A receiver whose signing secret was rotated answered 400 to everything, and 20 of 20 obligations failed as `invalid` for good. A bad payload gets the
same reply, so no connector can decide.

| Option | Why not |
|---|---|
| Treat it as `misconfigured` | One project's bad payload would put the whole account on single probes, and would never fail |
| Fail after N refusals, or after a short wait if only one obligation is refused | A single lane under a wrong secret then loses one charge for each wait |
| Fail if the scope had any recent success | At the start of a misconfiguration, every scope had one |
| Share successes through the permit issuer | Faster in a quiet cluster, but each node reads its own secrets. One node with a stale secret would fail its whole backlog because the others succeed |
| Compare within one partition | Safe, but a partition sees only its share of the node's successes |
| **Compare within one node** | Chosen |

These options were compared by reasoning. Only the last was built.

The first draft was "refused, then a success, then refused again". Going through the start and the end of a misconfiguration gave four counterexamples:

1. A slow call that started before the break succeeds after the first refusal. So the success must *start* after it.
2. A change reaches the provider's servers one by one, and the last old server accepts one call. So a newly refused obligation voids earlier successes.
3. The correction arrives the same way, or is rolled back. So a refused obligation that succeeds voids earlier successes, and bars a verdict for 30 s.
4. Each event loop caches a secret for 1 s, so one node uses two values at once. So the refusal must repeat for 3 s.

The first three have a test and a mutant each.

**Cost.** Invalid work with no later success on its node, such as the only lane of a target-scoped refusal, blocks its lane until `refusal_timeout` or a cancel.
The default is 24 hours rather than 1, because a wait is visible and reversible, and a failure is neither. A misconfiguration that ends and returns within one
retry interval, with a success in between and no new work after, still looks like invalid work. The simulation therefore injects one period for each provider.
[A later change](review-wrong-answers.md) narrowed that interval to 0.5 s.
