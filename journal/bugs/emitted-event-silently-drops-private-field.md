# A write-only class lost a private field

- **Script:** `processors__emitted_event_silently_drops_private_field`
- **Found by:** the processor tester (a model)
- **How it showed:** An emitted event lacked `discountCents`, and its consumer charged 4200 instead of 3500.
- **Cause:** Data is checked by reading it back. A class that Jackson cannot construct has no copy, which counted as no difference, also for the record around it.
- **Fix:** Without a copy, each field must be a property, be returned by an accessor, or hold nothing (`WrittenFields`), and its value is checked in turn. Refusing every write-only class would have broken those that lose nothing. All data is now parsed once, which also refuses a map with the keys `1` and `"1"`.
- **Test:** `SilentChangeTest.refusesAPrivateFieldOfAWriteOnlyClassAtAnyDepth`, `refusesTwoMapKeysWithOneText` and `writesAWriteOnlyClassThatLosesNothing`.
- **Cost:** The initial value of a field is unknown without a copy, so a private constant in such a class needs `@JsonIgnore` or `static`. Speed was not measured.
