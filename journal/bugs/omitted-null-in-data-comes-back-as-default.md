# An omitted null in data came back as the field's initial value

- **Script:** `json__omitted_null_in_data_comes_back_as_default`
- **Found by:** a tester of the clients (a model). 0.2.0 has it too.
- **How it showed:** A waived fee came back as 2,500, and the provider was charged 3,000 instead of 500.
- **Cause:** The read-back check excused every null of an exposed field in data.
- **Fix:** A null that comes back as a value is refused if the copy's JSON has content under a key that the original omits.
- **Rejected:** Refusing every such null would also refuse back references, and getters that supply a default.
- **Test:** `ReadBackTest.refusesAnOmittedNullThatComesBackAsTheInitialValue`, seen to fail without the fix.
- **Cost:** An object with such a null is written twice more. Speed not measured.
