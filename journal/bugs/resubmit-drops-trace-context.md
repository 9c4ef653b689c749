# A resubmitted obligation lost its trace context

Script: `undo__resubmit_drops_trace_context`. Found by the tester of the operator's undo tools (a model).

**How it showed.** The copy's request had neither `traceparent` nor `tracestate`.

**Cause.** The copy was built field by field. An emitted event lacked `tracestate` for the same reason.

**Fix.** Both are copied.

**Test.** `ResubmitTest.copyHasTheTraceContext` and `emittedEventHasTheTraceContext`.

**Cost.** A rule of feature version 2. Speed not measured.
