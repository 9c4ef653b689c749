# A rejected resend after an unconfirmed reply was never aborted

- **Script.** `history__rejected_resend_after_an_unconfirmed_reply_is_never_aborted`
- **Found by** the history tester (a model).
- **How it showed.** The lane stayed blocked, and the outcome was unknown.
- **Cause.** An unconfirmed acceptance counted as a running job.
- **Fix.** A rejection withdraws it, and an abort is its last resort, with or without keys.
- **Not done, or wrong at first.** Without keys, each `absent` at first asked for the next lookup without a backoff, and a test ran out of memory.
- **Test.** `UnconfirmedAcceptanceTest.rejectedResendIsAborted` and `abortPrecedesAnUnknownOutcome`, and the exploration's check of progress
- **Cost.** None.
