# A value in data silently came back as null

- **Script:** `json__value_in_data_silently_comes_back_as_null`
- **Found by:** the tester of the clients (a model). 0.2.0 has it too.
- **How it showed:** A builder without the prefix `with` lost a limit of 100, and 500 was charged. The script's second case is [the constructor's default](non-default-record-with-second-constructor-parks-stream.md).
- **Cause:** The check excused every null in the copy as an omitted empty property.
- **Fix:** It is refused if the class writes the property and its JSON is not empty. That replaces the rule for [a boxed 0](boxed-zero-with-non-default-reads-as-null.md). Read-only properties, type ids and what the enclosing property ignores stay excused.
- **Wrong at first, by reading:** The rule also covered an `EXISTING_PROPERTY` type id that is not `visible`, which working programs read as null.
- **Regression, repaired:** It also refused a null that a custom serializer writes on purpose. `LostValueTest.acceptsANullThatASerializerWrites` failed before the repair.
- **Test:** `LostValueTest.refusesAValueThatItsClassReadsBackAsNull`, seen to fail without the fix.
- **Cost:** Such data now fails its event, even if only other programs read it. A value that comes back as null is written once more. Speed not measured.
