# Unrelated kills park a slow, healthy event

- **Found by:** A model, by reading the source.
- **Script:** None; it was a lead.
- **How it showed:** It was not run. By the rules, six losses during one event parked it.
- **Cause:** A node cannot tell who ended a worker.
- **Fix:** The losses of one deploy count once, those of a draining worker not at all, and `SERIAL` is no longer blamed. What remains is seven separate kills in a row, each before the event completes, and the last four while it runs alone. No system can tell that from an event for which the kernel's OOM killer ends the worker, so the manual states it. Parking loses nothing.
- **Failed attempts and rejected fixes:** None.
- **Test:** Those of [the simultaneous kill](simultaneous-worker-kill-serializes-blocking-handlers.md).
- **Cost:** See there.
