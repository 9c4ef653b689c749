# An interrupted upload kept erased data in a directory archive

- **Found by** the independent check (a model). No release had it.
- **How it showed:** `archive_state` was `removed`, while `tmp/` in the archive had a file with the erased stream's name and data. A node had been killed while it wrote that file.
- **Cause:** Such files were deleted only at a process's first write, and only if they were a day old.
- **Fix:** Before a round of purges counts as finished, every file that is then in `tmp/` must be gone. Its writer gets 5 s, and the file is then deleted. No clock of another machine is compared.
- **Test:** `ErasureIT`, which plants such a file.
- **Cost:** An upload that takes over 5 s at that moment fails and is repeated.
