# A timer's data lost the property that is also its type id

- **Script:** `json__timer_data_loses_property_that_is_its_type_id`
- **Found by:** a tester of the clients (a model).
- **How it showed:** `timer.dataAs` returned a record whose `type` was null, and the provider got that null.
- **Cause:** Jackson writes such a key twice, and sets the property from the second copy. A timer holds a tree, which has only one.
- **Fix:** A parsed object remembers its repeated keys, and its conversion reads both copies. That also serves stored timers, `resultAs` and the kit's `payloadAs`.
- **Test:** `ReadBackTest.timerKeepsAPropertyThatIsAlsoTheTypeId`, seen to fail without the fix.
- **Cost:** One pass over the tree for each conversion. Speed not measured.
