# A pending state released a lane too early

- **Script.** `replies__pending_state_lets_a_late_delete_remove_the_next_cart`
- **Found by** the tester of the fixes to replies (a model).
- **How it showed.** A late DELETE removed the next cart.
- **Cause.** A lookup's `pending` counted as the arrival of the request.
- **Fix.** Only the reply to a send does.
- **Test.** `StateReplyTest.pendingStateDoesNotShowThatTheRequestHasArrived`
- **Cost.** None.
