# A sorted map beside an alias lost its order

- **Script.** `codecs__sorted_map_beside_an_alias_loses_its_order`
- **Found by** a tester of the fixes for 0.5.0 (a model).
- **How it showed.** A payment settled March instead of January, and no event failed.
- **Cause.** The mark is found by its byte offset, which buffered tokens lack, and only under `Map` and `Set`. `StateCodec` saw the unsorted copy and ignored it.
- **Fix.** `set` refuses a sorted map or set that is read back unsorted despite its mark.
- **Test.** `SilentChangeTest.refusesASortedMapWhoseMarkIsNotRead`
- **Cost.** Such an event fails until the field is a `SortedMap` or `SortedSet`, or holds a `LinkedHashMap` or `LinkedHashSet`. That includes a `TreeMap` under `Object`. A synchronized view of a `TreeMap`, and the bound of a `LinkedHashMap` subclass, are still lost silently.
