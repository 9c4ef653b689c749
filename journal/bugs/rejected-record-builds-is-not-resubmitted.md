# Refuted: a rejected `RecordBuilds` is not resubmitted

A lead of the tester of the deploy fixes (a model), refuted by reading. `Builds.applyBuilds` has no result but `APPLIED`, and `CommandBatcher.submit` refuses no command, even under overload.
The only other result is `UNKNOWN`, at the end of the term. The next leader has new slots, and reports each build that its state lacks.
