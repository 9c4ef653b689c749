# Without keys, resends postpone a denial without end (open)

- **Script:** `effects__keyless_resends_postpone_a_denial_without_end`
- **Found by:** the tester of [the fix for keys](resends-postpone-a-denial-without-end.md) (a model).
- **How it shows:** The obligation is sent again when its attempt lapses, so each repeated `resolve --expired` gets 409.
- **Cause:** The proving lookup closes the attempts, and `StepPlanner` derives the pause from the lapse of an open one.
- **State:** No fix was tried, for lack of time. `HeadProgress` could store the end of the pause when the denial is refused.
