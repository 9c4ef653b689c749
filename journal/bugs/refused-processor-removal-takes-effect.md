# A processor's refused removal took effect

- **Script.** `leads__refused_processor_removal_takes_effect`
- **Found by** the tester of the leads (a model).
- **How it showed.** Before `recovery confirm`, the removal got 409, and the processor was removed.
- **Cause.** The request that waits for the partitions' configuration counted as an operator's decision.
- **Fix.** A bulk request without an action needs no confirmation. It still waits for the configuration and for its upload.
- **Test.** `ArchiveBarrierTest.restoredClusterReportsItsConfigurationBeforeTheConfirmation`
- **Cost.** None.
