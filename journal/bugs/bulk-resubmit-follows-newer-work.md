# A bulk resubmit sent old work after newer work of its lane

- **Script.** `recovery__bulk_resubmit_sends_old_work_after_newer_work_of_its_lane`
- **Found by** the operator's tester (a model).
- **How it showed.** The provider observed `premium` and then the withheld `basic`.
- **Cause.** A withheld obligation frees its lane, and nothing recorded what followed it.
- **Fix.** While work is withheld, a lane records its latest work that may have an effect. A bulk resubmit omits earlier items as `overtaken`, and checks that again when it is applied. `--overtaken` overrides it.
- **Not done, or wrong at first.** Later work counts even if it is then cancelled. The simulated operator always uses the override.
- **Test.** `RestoreDecisionTest.bulkResubmitOmitsWorkThatLaterWorkOfItsLaneHasOvertaken`
- **Cost.** One key for each lane that is used during the procedure, which only an erasure deletes. One option.
