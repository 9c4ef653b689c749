# A linked jar lost its `Class-Path`

- **Script:** `deploys__linked_jar_loses_its_manifest_class_path`
- **Found by:** the tester of the binding's fixes (a model). No release had it.
- **How it showed:** The worker exited at its start. So did one whose class directory had a link cycle.
- **Cause:** [Following links](linked-class-directory-is-silently-ignored.md) also resolved jars, and failed at a cycle.
- **Fix:** Only directories are resolved, and a cycle is skipped.
- **Test:** `ProcessorFinderTest.skipsALinkCycleAndKeepsTheDirectoryOfALinkedJar`.
- **Cost:** none known.
