# A linked class directory was not scanned

- **Script:** `manual__linked_class_directory_is_silently_ignored` and `reports__symlinked_class_directory_is_silently_skipped`
- **Found by:** two testers (models), independently
- **How it showed:** The processors in a directory behind a symbolic link never ran, without a message.
- **Cause:** `Files.walk` does not follow links, although `Files.isDirectory` and the class loader do.
- **Fix:** The scan follows links. Each path is resolved once at the start, so that a running worker loads no class of the next release when the link is switched.
- **Test:** `ProcessorFinderTest.followsLinkedClassAndPackageDirectories` and `keepsLoadingFromTheFirstTargetOfALink`.
- **Cost:** None known.
