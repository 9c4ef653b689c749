# A listing across a restore never ended, or mixed two histories

- **Script.** `kits__listing_events_across_a_restore_never_ends_or_mixes_histories`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** TypeScript's `listEvents` had no end, and both it and Python's `list_events` returned lost events followed by new ones.
- **Cause.** Neither checked that the stream still had the previous page's last record.
- **Fix.** Both do, as Java does, and raise with status 409.
- **Test.** "a listing fails" in `test_client.py` and `client.test.ts`
- **Cost.** One small request for each further page.
