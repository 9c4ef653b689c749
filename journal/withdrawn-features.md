# The withdrawn features

[experiments/withdrawn-features.patch](experiments/withdrawn-features.patch) applies to c278b74. It has online backups, erasure, fair sharing, overload control, speed work
and a number of bug fixes, with its own journal entries. It was never released: `SchedulingPropertyTest.noLaneIsStrandedByAnyMixOfFaults` drew a seed that left 37 lanes unfinished.
That seed was not recorded, and the cause was not found. The patch rewrites the scheduler, so none of its scheduler code was taken over.

Release 0.3.0 is for correctness only. Each bug that the patch's journal names was checked against c278b74, and those that it has are in [bugs/](bugs).
The patch's individual commits were lost, so those fixes were written again or ported by hand.
