# A tail sent no line without a leader

- **Source:** a lead from reading `LiveTail.retryLater`, shown by the client tester (a model) with `clients__tail_sends_no_line_without_leader`.
- **Symptom:** 30 s of silence, against the promised line every 5 s.
- **Cause:** only an empty page wrote a comment line.
- **Fix:** a timer writes one, unless a write is unfinished.
- **Test:** `RequestLimitsTest.sendsALineWhileATailHasNoLeader`.
- **Cost:** a client leaves a node that cannot read after the node's 30 s, no longer after its own 15 s of silence.
