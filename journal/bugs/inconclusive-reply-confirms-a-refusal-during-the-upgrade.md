# During the upgrade, an inconclusive reply confirmed a refusal

- **Found by:** a tester (a model), as a lead from reading the code.
- **How it showed:** Under feature version 1, a refused obligation failed as `invalid` after another one had got an inconclusive reply. Reproduced on the virtual clock only.
- **Cause:** 0.2.0 lacks the field `inconclusive`, so it was cleared on arrival. The refusal tracker and the retention clock then took the reply for `pending`.
- **Fix:** It is cleared only for the command.
- **Test:** `RefusalTest.inconclusiveReplyConfirmsNoRefusal`, now under both versions.
- **Cost:** None known; not measured.
