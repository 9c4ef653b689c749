# Five rare shapes of a value changed silently

The testers of the fixes to the SDKs (models) listed them, and they have no script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An `EnumSet`, an `EnumMap`, or a synchronized view of a `TreeMap` or `TreeSet` under `Set` or `Map` was read back in insertion order | Only `SortedMap` and `SortedSet` got the mark | They get it too | `SilentChangeTest.keepsTheOrderOfEnumContainersAndSynchronizedViews` |
| A `LinkedHashMap` with `removeEldestEntry` under `Map` lost its bound | Only access order was checked | It is refused, unless its class is declared | `SilentChangeTest.refusesABoundedMapUnlessItsClassIsDeclared` |
| `z.coerce` read a null as 0, "null" or false | Only dates were checked | Reading fails if the schema coerces to that type | `a null is not coerced to a scalar` |
| Private fields that were compiled below ES2022 were left out | The check looked for `this.#` in the class's source | It also looks for a `WeakMap` that the constructor fills | `a private field that was compiled to a WeakMap is refused` |
| The text that a JSON-only plain serializer returned for `Any` or a nested model became a number | It spelled the `Decimal` at its position | The serializer is traced, as those in wrap mode are | `test_a_plain_serializer_of_any_or_of_a_model_decides_for_its_decimals` |

**Cost.** A Java value with such a container is written and read back twice. Where no mark can be read, as in a class with a `@JsonAlias`, it is refused like a `TreeMap`. A Zod schema that both coerces to a type and deliberately reads another null as that value is refused too. A minifier that renames the `WeakMap` or its helper still hides a private field. A Python class with such a serializer is serialized once more. None of this was measured.
