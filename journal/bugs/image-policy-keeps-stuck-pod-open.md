# An image policy kept a stuck pod open

- **Script.** `outside__image_policy_keeps_stuck_pod_open_after_its_ttl`
- **Found by** the outside tester (a model).
- **How it showed.** The barring patch was denied without end.
- **Cause.** Its image was in no allowed registry.
- **Fix.** The invalid image starts with the pod's own. A denied patch is inconclusive, so the outcome is unknown after `doubt_timeout`. A tombstone has the payload's deadline.
- **Test.** `VendorConnectorsTest.kubernetesBarsAStuckPodAndWaitsForItsKubelet`
- **Cost.** None.
