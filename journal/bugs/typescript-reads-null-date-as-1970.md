# TypeScript read a null date as 1970

- **Script.** `sdks__typescript_reads_null_date_as_1970`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a change from Python, an unpaid invoice became paid, and a due time lost its microseconds.
- **Cause.** `z.coerce.date()` calls `new Date`, and nothing checked that the result represents its input.
- **Fix.** Reading state or event data fails for a `Date` from a null, from more digits than milliseconds or from a day that does not exist, and for a rounded integer. State also refuses a time that would be written back without its offset. Python refuses nanoseconds.
- **Test.** The times in `sdks/value-cases.json`, and "a date is read only from what it holds exactly" in `json.test.ts`
- **Cost.** Code that read such times now fails until it reads them as strings.
