# A wrap serializer hid the lost fields of a subclass

- **Script.** `codecs__python_payload_with_a_wrap_serializer_loses_subclass_fields`
- **Found by** a tester of the fixes for 0.5.0 (a model).
- **How it showed.** A provider got a charge without its discount, and no event failed.
- **Cause.** Below a serializer, the check saw only dicts, and not the instances.
- **Fix.** The check runs on the result of the serializer's handler, so the function remains free to omit fields.
- **Test.** `test_a_wrap_serializer_does_not_hide_the_fields_of_a_subclass`
- **Cost.** One more serialization of such a class, not measured. Such a payload or event data is refused until the field declares the subclass or `SerializeAsAny`, even if the function adds the missing fields itself.
