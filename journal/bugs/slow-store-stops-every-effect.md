# A slow store stopped every effect silently

- **Script.** `archive__slow_store_stops_every_effect`
- **Found by** the archive's tester (a model).
- **How it showed.** With 4 s for each PUT, no effect happened, and the archive reported nothing.
- **Cause.** An upload of over 3.5 s leaves no usable lease.
- **Fix.** Such an upload is an error in `archive status` and the node's log, until a faster one follows.
- **Not done, or wrong at first.** Effects still waited, until [a longer lease was recorded](slow-uploads-leave-no-lease.md).
- **Test.** The script.
- **Cost.** None.
