# A collector in SURETY_JAVA_OPTS stopped the JVM

- **Found by:** A model, by comparing the manual with the product.
- **Script:** None.
- **How it showed:** `SURETY_JAVA_OPTS=-XX:+UseG1GC surety worker` did not start.
- **Cause:** The JVM refuses two collectors, and the launcher had selected one.
- **Fix:** The launcher turns its own off if the options select one, for every command.
- **Failed attempts and rejected fixes:** None.
- **Test:** `LauncherCollectorIT`.
- **Cost:** None.
