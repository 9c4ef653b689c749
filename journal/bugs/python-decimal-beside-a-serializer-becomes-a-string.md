# A Python `Decimal` beside a serializer became a string

- **Script.** `values__python_decimal_beside_a_serializer_becomes_a_string`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** The provider got `"1.5"` instead of `1.5`. The fix for serializers of decimals had caused it, and no release had it.
- **Cause.** Any serializer in a field's type exempted the whole field. An omitted and a computed field made a model's members pair by position.
- **Fix.** Only a plain serializer of a decimal exempts its field, and a model's members pair only by name.
- **Test.** `test_complete_data_keeps_the_json_of_earlier_releases`
- **Cost.** None.
