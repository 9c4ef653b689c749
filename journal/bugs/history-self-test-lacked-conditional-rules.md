# The history checker's self-test did not cover parks, skips and rejected doubts

- **Found by:** a second reader of the checker (a model).
- **Cause:** Each case damaged an existing record, and a run need not have a rollback or a rejected doubt.
- **Fix:** 17 new damaged cases bring their own stream or decision. 9 valid variants show that the damage is what gets reported.
- **Test:** `history_check.py DIR --self-test` passed on two runs. Each of 17 conditions of those rules was then removed in turn, and each time a case was missed.
- **Cost:** The self-test takes about three minutes for a default run.
