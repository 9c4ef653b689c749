# An inconclusive reply confirmed the refusal of another obligation

- **Found by:** the tester of the evidence rules' fixes (a model), as a lead. `RefusalTest` reproduced it.
- **How it showed:** A refused obligation became `invalid` after another got a 200 with an unknown `state`, which can be a failure too.
- **Cause:** `inconclusive` is stored as `pending`, which `RefusalTracker` took for accepted work.
- **Fix:** It ignores such replies.
- **Test:** `RefusalTest.inconclusiveReplyConfirmsNoRefusal`
- **Cost:** At a provider whose sends are all inconclusive, a refusal becomes final only by `refusal_timeout`.
