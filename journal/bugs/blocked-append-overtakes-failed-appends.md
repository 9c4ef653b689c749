# A blocked append overtook the failed ones before it

- **Script:** `clients__blocked_append_overtakes_failed_appends`
- **Found by:** the client tester (a model)
- **How it showed:** After an outage with a full buffer, event 669 was stored before events 0 to 668.
- **Cause:** A call joined its stream's queue only after it had got buffer space, which the failure released.
- **Fix:** A call registers with its stream before it blocks, and fails if the stream fails meanwhile. So does a call that starts before any failed future is complete, since it cannot be a repeat. Putting the blocked call into the queue itself could deadlock two producers, because the order of the queue and of the semaphore can differ. A producer that tests for a failure and appends a moment later can still miss it. Only a stream that stays failed would prevent that, and it would refuse the repeat too.
- **Test:** `ClientFailureTest.failsAnAppendThatWasBlockedOnTheBufferWithThoseBeforeIt` and `acceptsARepeatFromTheCallbackOfAFailure`.
- **Cost:** One more lock acquisition for each call. Not measured.
