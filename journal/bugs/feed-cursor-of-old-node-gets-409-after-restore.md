# After a restore during the upgrade, a current cursor of 0.2.0 gets 409 (open)

- **Found by:** a tester of the operator's tools (a model), in 5 of 5 runs. 0.2.0 accepts that cursor.
- **How it shows:** An upgraded node leads a restore while another still runs 0.2.0. That one then issues a cursor, which every upgraded node refuses. The consumer starts again, and gets outcomes twice.
- **Cause:** 0.2.0 writes no recovery id into its cursors.
- **No fix is possible.** The same cursor can come from an earlier restore of the same backup, which had the same count. Accepting it then [skips outcomes silently](second-restore-reuses-recovery-count.md).
  That also rules out accepting it only after a restore under feature version 1, since both restores can be such.
- **Test:** `RecoveryHistoryTest.acceptsACursorThatThePreviousReleaseHasIssuedSinceTheRestore`, expected to fail. It removes the id from a cursor. The finder's script depends on which node leads the restore.
