# The order example reported a refund that had not happened

No script. Found by a model that read the source; a test then reproduced it.

**How it showed.** While the refund was open, a resubmitted sandbox succeeded, and the channel was told that the order was refunded.

**Cause.** All steps of an order share one tag, and any outcome counted for the current step.

**Fix.** An outcome from another provider than that of the current step goes to a person.

**Test.** `OrderProcessorTest.resubmittedSandboxIsNotTakenForTheRefund`.

**Cost.** None.
