# `append` stored part of a file whose lines conflict

- **Script:** `clients__append_stores_part_of_file_with_conflicting_ids`
- **Found by:** the client tester (a model)
- **How it showed:** 2,000 events were stored, and the error named an offset that did not exist.
- **Cause:** The check looked at each event alone.
- **Fix:** The first pass keeps a hash of each id. If one repeats, a second pass compares the content of those events as a node does, and names both lines. A node's 409 no longer gives an offset for a conflict within one append.
- **Test:** `CommandFailureTest.sendsNothingOfAFileWhoseOwnLinesConflict`. `OperatorCommandsIT.sendsNoBatchAfterARefusedOne` had used such a file to get a refusal, and now conflicts with a stored event.
- **Cost:** An MD5 digest and 8 bytes for each event. Not measured.
