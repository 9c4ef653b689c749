# A resolution was applied after its deadline

No script. A lead of the tester of the deploy fixes (a model), which a test then reproduced.

**How it showed.** A `resolve` waited for a call in flight, and was committed after its `Surety-Deadline`.

**Cause.** The deadline was checked only before that wait of up to 7 s.

**Fix.** `ResolutionGate` checks it before each attempt to propose the command.

**Test.** `ResolutionTest.isNotAppliedIfItsDeadlinePassesDuringACall`.

**Cost.** Such a request gets 503. Speed not measured.
