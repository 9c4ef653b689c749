# Buffered input merged two spellings of a map key

- **Script:** `deploys__class_with_private_field_merges_two_map_keys`
- **Found by:** the tester of the binding's fixes (a model). No release had it.
- **How it showed:** `"7"` and `"007"` became one entry, and 200 was charged instead of 4200.
- **Cause:** The spellings were kept in the parser, so the check skipped buffered input. [The check of unsettable fields](data-field-without-mutator-reads-as-zero.md) buffers more classes. Aliases and late type ids had the same gap in 0.2.0.
- **Fix:** Each map keeps its spellings in the deserialization context.
- **Test:** `SilentChangeTest.refusesTwoSpellingsOfAKeyInBufferedInput`.
- **Cost:** none known.
