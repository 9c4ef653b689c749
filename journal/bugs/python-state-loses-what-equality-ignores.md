# Python's `set` lost what `==` ignores

- **Script.** `sdks__python_state_loses_what_equality_ignores`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** An invoice was charged twice, and a renewal was an hour late.
- **Cause.** The copy that was read back was compared with `==`.
- **Fix.** `Comparison` compares classes, attributes, slots, a deque's limit and a time zone whose offset varies.
- **Test.** `test_state_is_refused_if_its_copy_differs_in_what_equality_ignores`
- **Cost.** The comparison runs in Python instead of `==`. Such values now fail at `set`.
