# A forced recovery of five nodes could not be undone

- **Script.** `replicas__forced_recovery_of_five_nodes_cannot_be_undone`
- **Found by** the replicas' tester (a model).
- **How it showed.** After the steps of the manual, no stream was readable.
- **Cause.** Emptying two survivors loses the majority of each group that they shared.
- **Fix.** The procedure copies the survivors' directories first, and restores those copies.
- **Test.** The script, which was adapted: it takes the copies if the manual says so, and is unchanged for 0.4.0.
- **Cost.** Space for the copies.
