# A running sandbox with an unready sidecar never settled

- **Script.** `connectors__running_sandbox_with_unready_sidecar_never_settles`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** It stayed `accepted` for as long as it ran.
- **Cause.** Only the pod's `Ready` condition counted.
- **Fix.** The sandbox container counts if it is running and ready, or running at its withdrawal.
- **Test.** `VendorConnectorsTest.declinesAPodOnlyIfItsContainerNeverRan`
- **Cost.** `fulfilled` can precede the readiness of a sidecar.
