# Sorting a set emptied or refused elements with some serializers

- **Found by:** a model that tried custom serializers in sorted sets, in direct calls of `Json`. No release had it.
- **How it showed:** In a payload with a `Set.of`, a serializer that reads an `InputStream` silently wrote `""`. A `Stream` in an element, and a serializer that reads its enclosing object, threw.
- **Cause:** Each element was first written alone for its sort key. [Iterators](iterator-in-set-element-is-sent-empty.md) had their own exception.
- **Fix:** `SortPass` first writes the value unsorted, as 0.2.0 does. If it met an unordered set, it writes it again with sorting, and uses that only if it succeeds with the same bytes in another order. This replaces the exception for iterators.
- **Test:** `SetOrderTest.keepsContentThatASerializerCanReadOnlyOnce`, `writesElementsWithAStream` and `writesElementsWhoseSerializerReadsTheEnclosingObject`, each seen to fail without the fix.
- **Changed test:** `writesAnElementOnceForEachSetAroundIt` allowed 13 writes in 12 nested sets. The unsorted pass adds one, so it now expects exactly 14.
- **Cost:** A value with an unordered set is written once more, and the read-back of data no longer sorts. Speed not measured. If one element cannot be written twice, no set of that value is sorted.
