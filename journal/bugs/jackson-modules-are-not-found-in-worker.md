# `findAndRegisterModules` found nothing in a worker

- **Script:** `manual__jackson_modules_are_not_found_in_worker`
- **Found by:** the tester of the manual (a model)
- **How it showed:** A processor passed in the test kit and was parked in the cluster.
- **Cause:** The class loader shared the modules' classes, but not their service files.
- **Fix:** It adds Jackson's service files that name only shared classes.
- **Test:** `ProcessorFinderTest.showsTheSharedJacksonModulesToTheServiceLoader`.
- **Cost:** None known.
