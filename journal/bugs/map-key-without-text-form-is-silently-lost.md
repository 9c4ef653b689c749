# A map key without toString was stored as its hash code

- **Script:** `json__map_key_without_text_form_is_silently_lost`
- **Found by:** the second tester of clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** An event had `{"Sku@3de3ebb":1}`.
- **Cause:** Data that cannot be read back was checked for its values, but not for its keys.
- **Fix:** `ValueComparison` refuses a key that Jackson writes as the text of `Object.toString`.
- **Test:** `SilentChangeTest.refusesAMapKeyThatIsWrittenAsItsHashCode`, seen to fail without the fix.
- **Cost:** Such a key is refused. A payload is not checked, as it has exactly what Jackson writes.
