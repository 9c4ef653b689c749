# An edited copy that replaced another object lost its unknown fields

- **Script.** `leads__java_edited_copy_over_existing_object_loses_unknown_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a rollback, a one-time fee was charged twice.
- **Cause.** Java counted only added objects as the successors of a removed one.
- **Fix.** A changed object of the class counts too, unless it is the same instance or has a declared identity. An unchanged instance that moves to a stable position keeps its own fields, not those of that position.
- **Test.** In `sdks/value-cases.json`: "an edited copy that replaces another object fails", "a moved instance has its own fields, also at a stable position"
- **Cost.** An event that removes an object with an unknown field and replaces an undeclared one of its class now fails.
