# An any-setter's map counted as an unsettable field

- **Script:** `deploys__any_setter_refuses_key_with_the_name_of_its_map`
- **Found by:** the tester of the binding's fixes (a model). No release had it.
- **How it showed:** A valid event with the key `properties` parked its stream.
- **Cause:** [The check](data-field-without-mutator-reads-as-zero.md) compared that key with the whole map.
- **Fix:** A class with an any-setter has its maps and trees left out.
- **Test:** `SilentChangeTest.passesAKeyWithTheNameOfItsMapToAnAnySetter`.
- **Cost:** none known.
