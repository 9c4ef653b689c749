# A bulk resubmit sent a lost event after a newer one

- **Script.** `histories__bulk_resubmit_sends_lost_event_after_a_newer_one`
- **Found by** the tester of these fixes (a model).
- **How it showed.** 5 of 24 targets got their events in the wrong order.
- **Cause.** A lane recorded its progress only once work was withheld, and the check of sent events withholds it later.
- **Fix.** A pair that is still unchecked records it too.
- **Test.** Only the script.
- **Cost.** None.
