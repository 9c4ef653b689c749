# A moved entity lost its unknown fields

- **Script.** `sdks__moved_entity_loses_unknown_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a rollback, an invoice moved to another list lost `fee_charged`, and the fee was charged twice.
- **Cause.** In Python and TypeScript the list's name was part of the identity, and two identities counted as two entities.
- **Fix.** Both pair as Java does: by the identity's value, the type and the enclosing object. Any other object with that value fails the event.
- **Test.** In `sdks/value-cases.json`: "an identity follows an element to another list", "an identity follows a value to another key"
- **Cost.** None.
