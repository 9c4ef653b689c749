# Keys with one hash code made a stream unreadable

- **Script:** `clients__valid_event_makes_stream_unreadable_for_java_client`
- **Found by:** the client tester (a model)
- **How it showed:** A read failed, and a tail threw and then skipped the record.
- **Cause:** Jackson's symbol table throws on a long collision chain. The tail kept its connection, which had consumed the record.
- **Fix:** No parser of the client, the CLI or the SDK fails on collisions. A tail drops its connection and its buffer after any failure.
- **Test:** `ClientFailureTest.readsDataWhoseKeysHaveOneHashCode` and `readsAnUnreadableRecordAgainInsteadOfSkippingIt`.
- **Cost:** The client allocates each key. Not measured.
