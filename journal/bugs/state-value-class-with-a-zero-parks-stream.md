# State with a value class or an object id parked its stream at a 0

- **Script:** `json__state_value_class_with_a_zero_parks_stream`
- **Found by:** the tester of the clients (a model). For state it was a regression of [requiring primitives](missing-primitive-in-state-reads-as-zero.md). 0.2.0 has it in data.
- **How it showed:** `set` and `get` threw "the primitive is missing" for `Money` as `"0 usd"`, and for a second reference with `@JsonIdentityInfo`.
- **Cause:** The check expected each primitive to be set through its property. A scalar, a delegating creator, an object id and a type id set none.
- **Fix:** Those are not checked. State also requires only what the class's serializer really writes, and nothing that a `CUSTOM` filter may omit.
- **Test:** `ZeroInStateTest`, of which 14 cases failed without the fix.
- **Cost:** A delegating creator must check its own input.
