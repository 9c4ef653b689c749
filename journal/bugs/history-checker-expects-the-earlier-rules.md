# The history checker expected the earlier rules

- **Script:** `repro/history_check.py`
- **Found by:** three testers of the fixes (models), each with a record of `history_load.py`.
- **How it showed:** `wrong_state` and `healthy_event_parked` in any record with a rerun or a rollback.
- **Cause:** Two fixes change what it expects. A stream [parks at an event that only a rolled-back version declares](crash-of-newer-worker-drops-acknowledged-events.md), and a processor
  [does not get the outcome of an obligation that a rerun has replaced](rerun-and-compensation-both-take-effect.md).
- **Fix:** The tester of the effect rules (a model), who wrote neither fix, adapted it. It allows a park only at the newer type, with that error, after a rollback. It folds each state without exactly the outcomes that were replaced by then.
- **Test:** `--self-test` still detects its 15 damaged records.

Longer runs met two more intended rules. The copy now accepts a rerun's 409 if both versions that it names had a worker, and the cancellation of a resubmitted copy
after a `fulfilled` note on its original. It excuses a stream that is parked at a newer type only if a lower version started after the higher one.

It also accepts a stream that parks for a rebuild, if that stream has a rerun after a rollback, and expects `skip_rebuild` for its skip.
A second reader (a model) found three rules too loose, and the copy has its stricter ones: `skip_undeclared` needs version 3 to have replaced version 2, each further park for a rebuild needs a new cause, and a rejected doubt needs an open earlier attempt.

About a fifth of the runs left one obligation open: [a doubt whose resend was rejected](rejected-doubt-waits-without-evidence.md), at the provider that has only keys, which has to wait for 24 h.
Excusing it in the checker would have turned off every check that needs a settled run. So `repro/history_load.py` resolves exactly these as `outcome_unknown` after the load, as the audit's recorder does.
The checker still requires an outcome for everything, and for each such resolution a second attempt and a rejection in the provider's log. It reported `needless_operator` once I removed that rejection from a record.
