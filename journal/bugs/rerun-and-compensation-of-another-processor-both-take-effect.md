# A rerun and another processor's compensation both took effect

No script. A lead of the tester of the deploy fixes (a model), which a test then reproduced.

**How it showed.** A second processor refunded an expired obligation that a rerun also charged.

**Cause.** Follow-ups and replaced outcomes counted only for the obligation's own processor.

**Fix.** They count for every processor, also in the search of older data. A commit is stale if a rerun has replaced the source of one of its outputs since the
delivery.

**Test.** `RerunTest.rerunExcludesTheCompensationOfAnotherProcessor`.

**Cost.** A processor that only reports outcomes also causes `followed_up` unless it is paused, and gets no replaced outcome. The feed still has them. A
processor that declares a `surety.` type reads each output's source once more. Speed not measured.
