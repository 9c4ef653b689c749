# An any-setter's list counted as an unsettable field

- **Script:** None. It was a lead of the tester of the binding's fixes (a model). No release had it.
- **How it showed:** Data with a key that is named like the list was refused.
- **Cause:** [The earlier fix](any-setter-refuses-key-with-the-name-of-its-map.md) left out only maps and trees.
- **Fix:** In a class with an any-setter, a collection that has elements after the binding is accepted. One that stays empty has lost its value, and is still refused.
- **Test:** `SilentChangeTest.passesAKeyWithTheNameOfItsListToAnAnySetter`.
- **Cost:** none known.
