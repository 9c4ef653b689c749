# A retention rule could select streams that nobody had named

- **Source:** two leads, of the testers of retention and of the API and access (models). There are no scripts.
- **Symptom:** `streams retention 7d --prefix "" --yes`, as with an unset shell variable, set the rule of every stream. A prefix with an unpaired surrogate was stored as `?`.
- **Cause:** neither input was checked, although a trim cannot be undone.
- **Fix:** the command refuses an empty `--prefix`, and the API checks a prefix like a name.
- **Test:** `CommandFailureTest.refusesARetentionForAnEmptyPrefix` and `RetentionApiTest.refusesAnInvalidRule`.
- **Cost:** a script that passes an empty prefix on purpose has to omit the option.
