# An instance in a Zod default was shared between streams

- **Script.** `values__typescript_default_instance_is_shared_between_streams`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** One project was charged for another's item.
- **Cause.** An instance of a class cannot be copied from outside.
- **Fix.** Such a result is encoded and decoded again. If the schema cannot do that, reading fails unless the instance is frozen.
- **Test.** "no two results share an instance of a class from a default" in `json.test.ts`
- **Cost.** One more encoding and decoding when such a default applies.
