# TypeScript dropped private fields that a method returns

- **Script.** `values__typescript_event_data_loses_private_fields`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** An emitted event lacked its discount.
- **Cause.** The first check also required a getter.
- **Fix.** An instance without `toJSON` is refused if its class uses a private field. A class that is compiled for a target below ES2022 is not recognized.
- **Test.** "an instance with a private field is refused" in `json.test.ts`
- **Cost.** That also refuses a private cache, in payloads too.
