# A late copy of `resume` undid a later pause

Script: `undo__repeated_resume_undoes_later_pause`. Found by the tester of the operator's undo tools (a model).

**How it showed.** A paused node read an abandoned `resume` after the client had repeated it elsewhere and the operator had paused the processor again. The
processor then charged.

**Cause.** An operator's command had no identity and no deadline.

**Fix.** Before each attempt of an operator's command, the client reads the cluster's time from the node's readiness check, and sends a deadline. The leader of
the metadata group or partition checks it right before it proposes the command. After an attempt with an unknown result, the call returns or throws only once
that deadline has passed. This covers every operator's route, and needs no replicated field.

**Rejected.** A request id does not stop the copy of a command that failed on every node. An expected version makes concurrent operators conflict, and does not
cover bulk actions.

**Test.** `OperatorCommandTest.refusesACommandAfterItsDeadline`, `refusesAConfigurationAfterItsDeadline` and
`abandonedCopyChangesNothingOnceTheClientHasReturned`.

**Cost.** One more round trip for each command or page. A command with an ambiguous attempt takes `requestTimeout` plus 0.5 s, although its repeat applies at
once. Two optional headers. A caller that sends no deadline, and a leader of an earlier release, give no protection. The deadline assumes that the cluster's
time neither steps back nor is uncertain by over 0.5 s meanwhile.
