# Workers that kept changing disabled admission

- **Source:** a known issue of 0.4.0, found by a model. It has no script.
- **Symptom:** under overload with a worker that connected or left every minute, appends were not slowed, and the backlog on disk grew without a bound.
- **Cause:** each change made all earlier events those of a deploy, whose lag does not count and whose backlog may double.
- **Fix:** a change of workers excuses nothing once attempts have been late for 20 s, counting those of an earlier deploy. Appends may still wait 5 s for the next 10 s.
- **Test:** `OverloadTest.stopsTheGrowthOfTheBacklogWhileWorkersKeepChanging`, which was expected to fail.
- **Cost:** a real deploy during a long overload gets 429 as the overload does.
