# A null that an annotation chooses parked the stream

- **Script:** `json__null_that_an_annotation_chooses_parks_stream`
- **Found by:** the tester of [the refusal of lost values](value-in-data-silently-comes-back-as-null.md) (a model). It was a regression of that fix, and no release had it.
- **How it showed:** `emitEvent` refused a type id named `@type`, a renamed property with `allowGetters`, and a map whose entries are all omitted.
- **Cause:** The exceptions missed Jackson's default name, matched the field's name instead of the property's, and wrote the map without its property's inclusion.
- **Fix:** They use the names that Jackson uses, and a map that the JSON omits counts as empty.
- **Still refused:** A value that a `CUSTOM` filter omits, that a deserializer reads as null, or that is written as null in a class with `Shape.ARRAY`. None comes back equal.
- **Test:** `LostValueTest.acceptsATypeIdWithTheDefaultName`, `acceptsARenamedPropertyThatIsOnlyWritten` and `acceptsAMapThatItsContentInclusionEmpties`, each seen to fail without the fix.
- **Cost:** None known.
