# A pod that cannot start had no outcome

- **Script.** `connectors__pod_that_cannot_create_its_container_stays_open`
- **Found by** the connectors tester (a model); a review had noted the same for an image that cannot be pulled.
- **How it showed.** `CreateContainerError` or `ImagePullBackOff` left the obligation `accepted` past its TTL, and blocked its lane.
- **Cause.** The kubelet retries for ever, and an abort only read the pod.
- **Fix.** The abort of a stuck or unschedulable pod patches its image to an invalid name, if the pod is unchanged since it was read. It is `aborted` once the kubelet reports `InvalidImageName` without an earlier container, or at once if it is unscheduled. An abort can now ask for a second request. Without a TTL, `obligations cancel` does the same. No kubelet was run: this rests on the image being mutable, and on the kubelet's documented reasons.
- **Not done, or wrong at first.** `declined` for the waiting reason can be false. A delete needs a new permission, and it and `activeDeadlineSeconds` both end in `ContainerStatusUnknown`, which proves nothing. **The script is adapted:** its mock took every patch for the removal of a finalizer and never changed the pod, so no true outcome but `outcome_unknown` was possible. It now has a resourceVersion, applies the patch and plays the kubelet. Its expectation is unchanged. The original passes too, with `outcome_unknown` after `doubt_timeout`, since a stuck pod that cannot be barred is [`inconclusive`](pod-stuck-before-its-container-stays-open.md).
- **Test.** `VendorConnectorsTest.kubernetesBarsAStuckPodAndWaitsForItsKubelet`, `UnsettledDoubtTest.givesTheCursorOfAnAbortToItsNextRequest`, and a scenario of `ProviderRepliesIT`
- **Cost.** A barred pod holds its resources until somebody deletes it. A container that starts in the instant of the patch is stopped, and is `fulfilled` late.
