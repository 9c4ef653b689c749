# A Zod default was shared between streams

- **Script.** `sdks__schema_default_is_shared_between_streams`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** One project's invoice appeared in another's state, and was charged to it.
- **Cause.** Zod copies a default only shallowly, and `get` returned its result as it was.
- **Fix.** The objects of each schema's `default`, `prefault` and `catch` values are recorded once, and replaced by copies in every result, also of `parseData`.
- **Test.** "no two results share a part of a default" in `json.test.ts`
- **Cost.** One walk over each decoded value. A function that supplies a default is called once more for each schema.
