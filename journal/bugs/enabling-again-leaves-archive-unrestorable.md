# Enabling the archive again left it unrestorable

- **Script.** `archive__enabling_again_leaves_archive_unrestorable`
- **Found by** the archive's tester (a model).
- **How it showed.** One damaged list of erasures prevented every restore, also after the documented repair.
- **Cause.** A restore read the lists of every history.
- **Fix.** As in [the abandoned erasure](exact-restore-repeats-abandoned-erasure.md): it reads none from before the history that the repair began.
- **Not done, or wrong at first.** Damage under `histories/`, `runs/` or `retention/` still needs a new prefix.
- **Test.** `ArchiveRestoreTest.repeatsNoErasureThatARecoveryHasGivenUp` shows that those lists are not used.
- **Cost.** None.
