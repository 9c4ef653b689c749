# A Python model with an input validator could not be emitted

- **Script.** `values__python_model_with_input_validator_cannot_be_emitted`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** The check of event data raised the validator's `KeyError`. No release had it.
- **Cause.** Only four kinds of exception counted as a class that is only written.
- **Fix.** Any does. `SerializeAsAny`, and a dataclass that holds the JSON of a field's type, are accepted too.
- **Test.** `test_complete_data_keeps_the_json_of_earlier_releases`
- **Cost.** None.
