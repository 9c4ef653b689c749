# Python dropped a subclass's fields from a payload

- **Script.** `values__python_payload_loses_subclass_fields`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** The provider charged without the discount.
- **Cause.** Only event data had to have every field of its models.
- **Fix.** A payload has to as well. It is not read back.
- **Test.** `test_a_payload_that_lacks_a_field_is_refused`
- **Cost.** A subclass under its base type, or a secret, now fails the event.
