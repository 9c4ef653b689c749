# A failover read every run of the archive

- **Script.** `leads__failover_reads_every_run_of_the_archive`
- **Found by** the tester of the leads (a model).
- **How it showed.** The pause of effects after a failover was 8.7 s at 327 runs.
- **Cause.** `findBatch` opened every run, and each failed join added one.
- **Fix.** A node reads the ended runs when it joins, and a search skips those that lack the index. A repeated join keeps its run.
- **Test.** `ArchiveTest.searchesNoEndedRunThatLacksTheIndex`
- **Cost.** A join reads each run once.
