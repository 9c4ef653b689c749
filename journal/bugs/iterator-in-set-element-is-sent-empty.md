# An iterator in a set's element was sent empty

- **Script:** `json__iterator_in_set_element_is_sent_empty`
- **Found by:** the second tester of the deploy fixes (a model).
- **How it showed:** The provider got `[]`. No release had it.
- **Cause:** [The sort key](set-element-with-private-lazy-list-parks-stream.md) consumed the iterator.
- **Fix:** A set whose element is about to write an `Iterator` is not sorted.
- **Test:** `SetOrderTest.doesNotConsumeAnIterator`. It was not run without the fix; the script failed without it.
- **Cost:** A custom serializer or an `Iterable` that can run only once still runs twice in a sorted set.
