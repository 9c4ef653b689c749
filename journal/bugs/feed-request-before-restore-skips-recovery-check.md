# A feed request that preceded the record of a restore kept its cursor

- **Found by** a tester (a model), from reading.
- **How it showed:** A request with a cursor from before a restore waited for the partitions, and got 200 with a page of the restored history. By the source, only the next request would have got 409.
- **Cause:** The cursor was compared with the node's metadata when the request arrived.
- **Fix:** Each page carries its partition's recovery count, and a higher one than the cursor's gives 409. Reading the node's metadata again would not do, since it can lag behind the partitions.
- **Test:** `RecoveryHistoryTest.refusesACursorWhoseRequestPrecedesTheRecordOfTheRestore`.
- **Cost:** One field between nodes.
