# A migration to another key dropped unknown fields

- **Script.** `sdks__migration_to_another_key_drops_unknown_fields`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** In Python and TypeScript, `fee_charged` was deleted for good.
- **Cause.** A successor was recognized only by its position or a shared field name. Java missed a renamed identity and a conversion to a scalar.
- **Fix.** In a migration, every changed or added object is a possible successor in all three SDKs, whatever identities are declared, and so is a value without objects.
- **Test.** In `sdks/value-cases.json`: "a migration to another key and other names fails", "a migration that renames the identity fails", "a migration to a scalar fails"
- **Cost.** Such a migration has to declare the field as removed.
