# A JSON-only wrap serializer changed the type of a Decimal

- **Script.** `codecs__python_wrap_serializer_changes_the_type_of_a_decimal`
- **Found by** a tester of the fixes for 0.5.0 (a model).
- **How it showed.** A provider got `"1.50"` where 0.4.0 sent a number, and `1.50` where a field serializer had returned a string.
- **Cause.** The SDK could not tell the text of pydantic's handler from that of the user's function.
- **Fix.** It serializes such a class once more with traced handlers. Only a Decimal that the function has taken unchanged from its handler becomes a number.
- **Test.** `test_a_wrap_serializer_decides_only_for_the_decimals_that_it_formats`
- **Cost.** One more serialization of such a class, not measured. A text that the function formats is now a string, where 0.4.0 could send a number. A JSON-only plain serializer on `Any` or on a nested model, and a wrap serializer outside of any class, can still have its text turned into a number.
