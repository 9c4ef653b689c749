# A running pod was never looked up after its withdrawal

- **Script.** `connectors__running_pod_is_never_looked_up_after_withdrawal`
- **Found by** the connectors tester (a model).
- **How it showed.** A full quota refused every tombstone, and no GET was made.
- **Cause.** A withdrawn doubt only repeated its abort.
- **Fix.** A lookup follows each abort that gives no outcome, without a backoff of its own. Its `absent` proves no more than before.
- **Test.** `UnsettledDoubtTest.looksUpAWithdrawnDoubtWhoseAbortIsRefused` and `takesNoAbsenceBetweenAbortsForProof`
- **Cost.** One more call for each failed abort.
