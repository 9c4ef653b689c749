# A restore ended most obligations as `outcome_unknown`

- **Found by:** the tester of the effect rules (a model): 1,221 of 1,527 in one run of `history_load.py --restore`, against 23 of 939 on 0.2.0.
- **Cause:** Four more runs had 42 of 620, 279 of 407, 26 of 701 and 69 of 850. The load pauses its processor before the backup, so there is a backlog, and deploys random versions.
  In the worst run the backup had version 4, and version 3 ran the backlog. The rule for [another version](restore-after-deploy-charges-backlog-twice.md) withheld 192 obligations of clients' events there, and in the two runs without such a change none.
  In those two, 16 and 17 obligations of timers and emitted events were withheld. The rest were doubts at providers without evidence.
- **Why the rule for versions stays:** The backup does not show which index the forgotten version gave an obligation, and 47 of those 192 keys had been sent. A lookup finds an effect under a key, but not whose it is. Release 0.2.0 passed only because this load's versions all have the same output.
- **Fix:** The rule for races withheld the output of every call at a processor with state. It now does so [only if the call read state](timer-before-first-state-reuses-key.md). That does not change this load, whose calls all read it. The manual tells the operator to keep the backup's version until the backlog is done.
- **Test:** `ForgottenHistoryTest.raceWithholdsOnlyTheFirstDescendantWhoseCallReadsState`. The simulation [bounds the withholding](loosened-restore-checks.md).
