# Python overrode the serializer of a `Decimal`

- **Script.** `sdks__python_payload_ignores_serializer_of_decimal`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A provider got an amount now as a string and now as a number.
- **Cause.** A string that equalled the decimal's text counted as pydantic's default.
- **Fix.** The core schema says which fields have a JSON serializer, and those are left as it wrote them.
- **Test.** `test_a_json_serializer_decides_only_for_its_own_decimal`
- **Cost.** None.
