# A brief clock error broke `--restore-until`

- **Script.** `archive__brief_clock_error_breaks_restore_until`
- **Found by** the archive's tester (a model).
- **How it showed.** After one clock was a day ahead for 3 s, a restore to a later time omitted that node's uploads.
- **Cause.** Objects had the local clock's date, which never decreases within a run.
- **Fix.** `ArchiveClock` dates them by the confirmed time. While the clocks disagree, it takes the earliest possible time that does not precede the archive's end.
- **Test.** `ArchiveRestoreTest.datesUploadsByTheConfirmedTime`, `ArchiveClockTest`
- **Cost.** A node uploads nothing before its clock is confirmed.
