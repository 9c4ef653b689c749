# Uploads of 4 s left no lease for any effect

- **Script.** `archive__slow_store_stops_every_effect`, which also accepts a reported stall.
- **Found by** the archive's tester (a model).
- **How it showed.** With 4 s for each PUT, the archive reported an error, and no effect happened.
- **Cause.** A request is written within 5 s of the start of an upload, which has shown that there was no fence. A restore relies on that bound, and an attempt needs 1.5 s of it.
- **Fix.** After two consecutive slow uploads, the next epoch records a lease of 15 s. A leader uses it only once the archive has that entry, so every restore that can have lost such an attempt reads it, and waits 10 s longer. The first epoch after a fast upload ends it.
- **Options that lost.** A longer lease for every cluster would let each fenced cluster send for longer. A read of the fence after the upload would renew the lease, but a cached lookup on a network file system proves nothing.
- **Not done.** Uploads of over 13.5 s still stop effects, and are reported. A store that turns slow stops them for up to one epoch and a few uploads.
- **Tests.** `ArchiveBarrierTest.sendsIfEachUploadTakesFourSeconds`, and the two tests after it.
- **Cost.** Three fields. `Rule.LONG_UPLOAD_LEASES`.
