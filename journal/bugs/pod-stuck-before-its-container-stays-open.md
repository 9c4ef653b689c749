# A pod that never reached its container had no outcome

- **Script:** `connectors__pod_stuck_before_its_container_stays_open`
- **Found by:** the tester of the connectors' fixes (a model).
- **How it showed:** A withdrawn pod in `ContainerCreating`, or behind a failing init container, stayed `accepted` and blocked its lane.
- **Cause:** Only an error of the pod's own container counted as stuck. Such a kubelet also never reaches the barred image, so it cannot confirm the barring.
- **Fix:** A withdrawn pod is also barred if an init container fails, or once it is 10 minutes old. Until the kubelet confirms, polls are `inconclusive`, so `doubt_timeout` ends the wait with `outcome_unknown`.
  R8 does not wait for `key_retention` then, because the pod holds the name against a delayed create.
- **Not done:** Barring a younger pod would stop a sandbox that is only pulling its image, and record it as `fulfilled`. `status.observedGeneration` might prove `expired`, but no kubelet was run to confirm that.
  **The script is adapted:** the pod in `ContainerCreating` is an hour old by its `creationTimestamp`. Its expectation is unchanged. A third pod becomes 10 minutes old during the run, and must be barred only then.
- **Test:** `VendorConnectorsTest.kubernetesBarsAPodThatIsStuckBeforeItsContainer` and `InconclusiveReplyTest.givesUpAfterDoubtTimeoutWithoutWaitingForTheKeyRetention`
- **Cost:** The lane waits for `doubt_timeout`, unless somebody deletes the pod. A node that is cut off for longer than that could still start the container.
