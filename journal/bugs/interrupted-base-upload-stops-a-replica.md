# An interrupted base upload stopped its replica

`ArchiveRestoreTest` failed in about one run of three on busy cores, with `NoSuchFileException` on `transfer/base*/APPLIED-17.tmp`.

The end of a term interrupts the upload of a base snapshot, which then deleted its directory. The store's writer was still linking the snapshot there, and a store treats any failed write as fatal.
So a change of leader during an export could stop a healthy replica. Each transfer now has its own directory, which is deleted when the export has completed.

A second failure of that run looked like a missed image, and was none. The status showed that the node had refused to compare, and was sending nothing: the test's 240 KB had exceeded the 256 KiB of log that its nodes retain for the archive.
That test now retains its log. `waitsForTheOperatorAfterARebootIfTheLogCannotBeComparedWithTheArchive` covers the other case.
