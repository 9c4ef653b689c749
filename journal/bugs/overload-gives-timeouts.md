# Overload gave timeouts instead of 429

- **Source:** known bug 35, reported by a model tester, without a script.
- **Symptom:** at two to five times the sustainable rate, clients got timeouts and never 429.
- **Cause:** by the code, a partition refused appends only past 32,768 commands or 32 MiB, however long those would take.
- **Fix:** it also refuses them while a command has waited 2 s for its entry. This was shown only on a virtual clock. The overload itself was not repeated, so a queue elsewhere may still cause timeouts.
- **Test:** `EntryCostTest.refusesAppendsWhileTheQueueIsSecondsLong`.
- **Cost:** appends get 429 sooner behind a slow log.
