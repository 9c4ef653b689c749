# A state class could not read its own JSON

- **Script:** `deploys__state_class_with_setter_only_primitive_parks_every_stream`
- **Found by:** the tester of the binding's fixes (a model). No release had it.
- **How it showed:** A method `settle(long)` made every `set` fail for the missing primitive `tle`.
- **Cause:** [Requiring primitives in state](missing-primitive-in-state-reads-as-zero.md) also required those that the class never writes.
- **Fix:** State requires only what its class writes, and data only what has an accessor or a field.
- **Test:** `SilentChangeTest.requiresNoPrimitiveThatTheClassDoesNotStore`.
- **Cost:** none known.
