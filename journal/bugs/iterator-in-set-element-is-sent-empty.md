# An iterator in a set's element was sent empty

- **Script:** `json__iterator_in_set_element_is_sent_empty`
- **Found by:** the second tester of the deploy fixes (a model).
- **How it showed:** The provider got `[]`. No release had it.
- **Cause:** [The sort key](set-element-with-private-lazy-list-parks-stream.md) consumed the iterator.
- **Fix:** A set whose element is about to write an `Iterator` is not sorted.
- **Test:** `SetOrderTest.doesNotConsumeAnIterator`, seen to fail without the fix: both iterators were written as `[]`. The script failed without it too.
- **Cost:** A custom serializer that can run only once still ran twice, until [a general rule](sorting-a-set-consumes-its-elements.md) replaced this one.
