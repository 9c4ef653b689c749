# The repeat of a HashSet that was filled from Set.of gets 409

**[Closed in 0.4.0](../json-omits-only-nulls.md).** Data sorts every `HashSet`. `SetOrderTest.sortsEveryHashTableInData`. The rest describes 0.3.0.

- **Script:** `json__repeat_of_hash_set_copied_from_set_of_gets_409`, expected to fail
- **Found by:** the second tester of the deploy fixes (a model).
- **How it shows:** 7 of 7 repeats by a restarted producer get 409, as on 0.2.0.
- **Cause:** `SetOrder` keeps the order of a `HashSet` with stable hash codes, but the elements of one bucket are in the order of their insertion.
- **No encoding is right beside 0.2.0.** Take one bucket that is filled as `a, b` or as `b, a`. A producer that always fills it in one order has stored that order with 0.2.0, so the client must keep both orders.
  A producer whose order varies needs the same bytes for both. The client sees the same set in either case, and a node cannot tell a set from a list.
- **Rejected, from reading and not implemented:**
  - Sorting, with a second request in the set's own order after a 409. A producer of 0.2.0 that repeats a newer producer's event then gets 409 for an ordinary `HashSet`, as does a batch with events of both.
  - Reading the stored event after a 409. A producer's token has the scope `append`, and cannot read.
- **Left to try:** a new field of a repeated append that names its unordered arrays, so that the node compares them as sets. That extends the HTTP API and a replicated command.
- **Workaround:** `Set.copyOf` or a `TreeSet`, as docs/reference/java-client.md says.
