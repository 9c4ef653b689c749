# Resends stopped after an unconfirmed reply

- **Script.** `history__resends_stop_after_an_unconfirmed_reply`
- **Found by** the history tester (a model).
- **How it showed.** After about eight failed resends, no further one followed.
- **Cause.** Only the listed evidence showed that a 2xx that proves nothing had accepted the obligation.
- **Fix.** The obligation records it, until a true `pending` arrives.
- **Test.** `UnconfirmedAcceptanceTest.resendsContinueAfterTheReplyHasLeftTheEvidence`
- **Cost.** Two fields, from feature version 4. Obligations that were accepted earlier keep the old rules.
