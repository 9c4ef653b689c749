# A missing primitive object id is read as 0

**[Closed in 0.4.0](../json-omits-only-nulls.md).** Input without the id is refused, and so is writing the class. `ZeroInStateTest.refusesAMissingObjectId`. The rest describes 0.3.0.

- **Found by:** the tester of the clients (a model), in direct calls of `Json`. 0.2.0 has it too.
- **Cause:** Jackson replaces the property of a `@JsonIdentityInfo` id, so `RequiredPrimitives` does not see whether it was set.
- **Failed attempt:** Asking whether the object was registered under the id 0. It needed an exception for an enclosing property with another id.
  It also called a custom resolver for an id that no JSON had, which parked streams with stored state, as `json__object_id_resolver_is_asked_for_id_zero` showed. It was undone, and `ZeroInStateTest` keeps both cases.
- **Test:** `ZeroInStateTest.refusesAMissingObjectId`, expected to fail.
- **Workaround:** A boxed id, which stays null.
