# An omitted epoch, nil UUID, empty string or empty list came back as null

**[Closed in 0.4.0](../json-omits-only-nulls.md).** All these values are written. `OmittedValueTest.keepsAnEmptyStringOrList`. The rest describes 0.3.0.

- **Found by:** a tester of the binding's fixes (a model), as a lead. It was reproduced in direct calls of `Json`, on 0.2.0 too.
- **How it showed:** Under `NON_DEFAULT`, data with `new Date(0)`, the nil UUID, `""` or an empty list was accepted, and read with null. `NON_EMPTY` omits all but the date.
- **Cause:** The read-back check of data excuses omitted properties, [except for a boxed 0](boxed-zero-with-non-default-reads-as-null.md).
- **Fix:** The epoch and the nil UUID are refused, like [every value whose JSON is not empty](value-in-data-silently-comes-back-as-null.md).
- **Test:** `OmittedValueTest.refusesAnOmittedEpochOrNilUuid`, seen to fail without the fix.
- **Cost:** Such a field needs `NON_NULL`.

## Empty strings and collections are open

The annotation gives null and an empty value the same JSON, so no reader can tell them apart. Each remaining choice breaks programs of 0.2.0, whose manual lets data keep the format that its annotations choose:

| Choice | Breaks |
|---|---|
| Refuse the value | Omitting empty values is the purpose of `NON_EMPTY`. Streams would park at the first empty list |
| Write it anyway | The format that other programs read. The repeat of an event from before the upgrade would get 409 |
| Read a missing property as empty | Every null, also in stored events |

`OmittedValueTest.keepsOrRefusesAnOmittedEmptyStringOrList` is expected to fail. State refuses such a value.
