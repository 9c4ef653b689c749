# A property that a getter ignores parked its stream

- **Script:** `json__property_that_a_getter_ignores_parks_stream`
- **Found by:** the tester of clients and connectors (a model). It was a regression of [refusing lost values](value-in-data-silently-comes-back-as-null.md). No release had it.
- **How it showed:** Data was refused if a getter had `@JsonIgnoreProperties` and its field had another name, such as `_customer`. So was a formatted zero beside a read-only null.
- **Cause:** The check found no property for the field, and so no annotation. For the zero, it took any added key for that field's omission.
- **Fix:** For a field without a property of its name, the annotations of all properties of its class count. A formatted field that is written is not compared.
- **Rejected:** Stripping prefixes from the name. It covers only some names, and would subject more fields to other checks.
- **Test:** `LostValueTest.acceptsAPropertyThatTheGetterOfAFieldWithAnotherNameIgnores` and `acceptsAFormattedZeroThatIsWritten`, seen to fail without the fix.
- **Cost:** Below such a field, a lost property is accepted, as in 0.2.0, if another getter ignores its name.
