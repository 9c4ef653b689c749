# The long simulation reverses builds

- **Found by:** `bin/simulate seeds 0 100000` on `08820ec6`, its first run with `BuildOrderChecker`. Seeds 0 to 11,999 pass.
- **How it shows:** 32 violations. Only the last 14 lines were kept, and each is "older build counts as newer": seeds 25476, 34902, 53637, 55032, 55329, 62637, 64647, 67284, 67410, 70263, 76065, 77901, 84066 and 94875. The kind of the other 18 is unknown.
- **Cause:** Not traced. It may be [the order of connections](missed-rolling-deploy-reverses-two-recorded-builds.md), which the checker does not excuse, or a fault of the changes to `Builds`. No fix was tried.
- **Test:** `BuildOrderSimulationTest`, which is expected to fail.
- **Closed in 0.4.0:** [Builds no longer have an order](../deploys-without-an-order-of-builds.md). `SimulationTest.needsNoOrderOfBuilds` passes.
