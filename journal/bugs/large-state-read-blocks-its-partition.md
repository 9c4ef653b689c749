# A read of a large state blocked its partition

- **Found by:** the tester of the memory bounds (a model). It has no script.
- **How it showed:** Appends waited while the API read a state of tens of MiB.
- **Cause:** The leader read all entries in one task. The HTTP route then parsed each on the event loop, only to add up their sizes.
- **Fix:** `StreamViewReader` reads four pages in a task, for one large state at a time. If a commit changes the state meanwhile, the read starts again, and the dispatcher pauses that one host until it ends. A commit precedes each pause, so reads cannot starve the processor either.
- **Failed attempts and rejected fixes:** Restarting without the pause never ends on a busy stream. Pausing from the start lets continuous reads stop the stream.
- **Test:** `EncodedStateTest.answersAnAppendWhileALargeStateIsRead`, which was expected to fail, and `readOfALargeStateEndsWithOneVersionWhileEventsKeepChangingIt`.
- **Cost:** A stream whose state changes during a read waits for that read. Speed was not measured.
