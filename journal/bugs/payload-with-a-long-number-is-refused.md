# A payload with a number of over 1,000 digits was refused

- **Found by:** a tester (a model), as a lead about sorted sets. No script. No release had it.
- **How it showed:** Writing the payload threw, also without a set, and also for a key of over 50,000 characters. 0.2.0 wrote it, and the `http` connector sends a payload unparsed.
- **Cause:** The [syntax check](invalid-raw-json-makes-stream-unreadable.md) and the sort key parsed the process's own output with the limits for input.
- **Fix:** Both parse without those limits. Data is still refused, because no processor could read it back.
- **Test:** `SetOrderTest.writesAPayloadWithANumberOfAnyLength`, seen to fail without the fix.
- **Cost:** None known. Speed not measured.
