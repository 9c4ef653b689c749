# Of two builds of a processor, the first silently won

- **Script:** none. It was a lead.
- **Found by:** a tester who read `ClassScanner` (a model)
- **How it showed:** With an old and a new jar in `--processors`, the worker ran whichever came first.
- **Cause:** The scan merged equal names, and the class loader takes the first.
- **Fix:** The worker stops and names both files if a processor's class files differ. Libraries are exempt, since class paths often repeat their classes harmlessly.
- **Test:** `ProcessorFinderTest.refusesTwoBuildsOfOneProcessor`.
- **Cost:** None known.
