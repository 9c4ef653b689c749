# An invalid pod never settled after a lost reply

- **Script.** `connectors__invalid_pod_never_settles_after_one_lost_reply`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** Every tombstone got the same 422 as the pod.
- **Cause.** It copied the payload.
- **Fix.** It has no command or deadline, and the payload's image without white space, or a placeholder.
- **Not done, or wrong at first.** A fixed image could break a registry policy. If a policy denies the payload's image, the abort tries the placeholder (`kubernetesTriesAPlaceholderImageIfAPolicyRefusesTheTombstone`). If it denies both, nothing can bar a delayed create, so the obligation waits `in_doubt` until `doubt_timeout` or `obligations resolve`.
- **Test.** `VendorConnectorsTest.kubernetesBuildsAValidTombstoneForAnInvalidPod`
- **Cost.** None known; not measured.
