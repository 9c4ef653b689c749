# `RESTORED UNTIL` hid lost events

- **Script.** `archive__restored_until_hides_lost_events_after_outage`
- **Found by** the archive's tester (a model).
- **How it showed.** After an outage of the store, the time was 78 s after the first lost event, so 191 of 392 events were never repeated.
- **Cause.** A cut had the time of its upload, which had only the oldest part of the backlog.
- **Fix.** A restore and `archive verify` report the time of each partition's last archived entry, or else of its base. The next history stores these times, for a restore that follows an unconfirmed one.
- **Not done, or wrong at first.** The first design stored an estimate of the backlog's age with each upload. A paused leader would have overestimated it, and each entry has its time already.
- **Test.** `ArchiveRestoreTest.datesACutByItsLastEntryAndNotByItsUpload`
- **Cost.** None. It also holds for archives of 0.4.0.
