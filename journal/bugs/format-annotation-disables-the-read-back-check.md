# Any format annotation turned off the read-back check of data

- **Script:** `json__format_annotation_disables_the_read_back_check`
- **Found by:** the tester of the clients (a model). 0.2.0 has it too.
- **How it showed:** A bare `@JsonSerialize` hid a dropped private field, and `@JsonFormat` an omitted null or 0 that came back as 100.
- **Cause:** The presence of `@JsonSerialize` or `@JsonFormat` excused a field, or all fields of a class, whatever the annotation said.
- **Fix:** `FormatAnnotations` counts only those that can change the value's JSON. A formatted field is still refused if it is omitted and comes back with content.
- **Unchanged:** Nothing is compared below a serializer, a converter, or `as` with a type that can have subclasses. They may drop fields on purpose.
- **Test:** `LostValueTest.checksAClassWhoseAnnotationChoosesNoFormat`, `refusesAFormattedFieldThatIsOmittedAndComesBackAsItsInitialValue` and `checksObjectsBelowAnAnnotationThatDoesNotFormatThem`, each seen to fail without the fix.
- **Cost:** Such classes are now compared like others. Speed not measured.
