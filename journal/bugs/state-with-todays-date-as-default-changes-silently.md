# State whose default is today's date changed silently

**[Closed in 0.4.0](../json-omits-only-nulls.md).** The date is written. `OmittedValueTest.keepsAnInitialValueThatDependsOnTheDate`. The rest describes 0.3.0.

- **Script:** `json__state_with_todays_date_as_default_changes_silently`
- **Found by:** the tester of clients and connectors (a model). It was a regression of [the defaults of omitted parameters](non-default-record-with-second-constructor-parks-stream.md). No release had it for records.
- **How it showed:** A `NON_DEFAULT` record whose constructor without parameters uses `LocalDate.now()` was stored without its date. A later worker read its own date.
- **Cause:** A default counted as constant if it was equal within one JVM.
- **Fix:** That change is undone, so the write is refused, for data too.
- **Rejected:** Supplying no date types. A date can also be a string or a number.
- **Test:** `OmittedValueTest.refusesAnOmittedDefaultThatDependsOnTheDate`, seen to fail without the fix.
- **Cost:** The earlier bug, which throws, is open again. Data whose reference equals that constructor's value is refused, where 0.2.0 read null.

## Fields are open

A class with such an initial value in a field keeps the reader's value if the key is missing, and passes the read-back on the date of the write. That is Jackson's own behaviour, so by reading 0.2.0 has it too.
Not tried, since no time was left to test another rule: writing every property of state. It would not cover data, whose format other programs read.
`OmittedValueTest.keepsAnOmittedInitialValueThatDependsOnTheDate` is expected to fail.
