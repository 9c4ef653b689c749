# Python's duration of a year parked a Java processor

- **Script.** `sdks__python_duration_of_a_year_parks_java_processor`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** Java could not read `P1Y`.
- **Cause.** pydantic writes 365 days as a year.
- **Fix.** Python writes days. It still reads the years that 0.4.0 stored, and Java still refuses them, since other producers mean a calendar year.
- **Test.** The durations in `sdks/value-cases.json`
- **Cost.** A type with a `timedelta` is written by the slower path that decimals use. A repeat of an append of 0.4.0 with such a duration has other content.
