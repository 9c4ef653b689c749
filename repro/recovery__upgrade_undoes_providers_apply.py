#!/usr/bin/env python3
"""The upgrade from 0.1.0 applies an unchanged --config file again if it has a `kubernetes` provider.

PREVIOUS_LAUNCHER must be the bin/surety of release 0.1.0 (f51b94a).

1. A node of 0.1.0 starts with a file that has the providers "sandboxes" (kubernetes) and "keyed" (http).
2. `surety providers apply` moves "keyed" to another URL, and adds the provider "keyless".
3. The node is stopped, and the new release starts on the same directory with the same, unchanged file.
4. One event requests an effect at "keyed", and one at "keyless".

Expected: "a restart never undoes surety providers pause, limit or apply" (docs/guides/operations.md). The first effect reaches
the applied URL, and the second takes place.
With --without-trigger, the file has no kubernetes provider.
"""
import os
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

previous_launcher = os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(previous_launcher, "PREVIOUS_LAUNCHER names the launcher of release 0.1.0")
os.environ["SANDBOX_TOKEN"] = "unused"

with create_cluster() as cluster:
    origin = f"http://127.0.0.1:{support.PROVIDER_PORT}"
    sandboxes = (
        {
            "sandboxes": {
                "connector": "kubernetes",
                "url": origin,
                "token": "env:SANDBOX_TOKEN",
                "namespace": "sandboxes",
                "contract": {"key_retention": "24h"},
            }
        }
        if scenario.HAS_TRIGGER
        else {}
    )
    cluster.write_providers({**sandboxes, **cluster.provider.get_configuration("keyed", url=f"{origin}/old-url")})
    cluster.launch_nodes([1], [], previous_launcher=previous_launcher)
    cluster.require_ready([1])
    result = cluster.apply_providers(
        {
            **sandboxes,
            **cluster.provider.get_configuration("keyed", url=f"{origin}/new-url"),
            **cluster.provider.get_configuration("keyless"),
        }
    )
    require_precondition(result.returncode == 0, f"providers apply succeeds: {result.stderr}")
    cluster.terminate_nodes([1])

    cluster.launch_nodes([1], [])
    cluster.require_ready([1])
    cluster.start_workers(1)
    removed_names = [name for name, provider in cluster.list_providers().items() if provider["removed"]]
    for provider in ("keyed", "keyless"):
        cluster.append_events(f"project-{provider}", [scenario.create_request("charge", provider, "customer")])
    wait_until(lambda: len(cluster.provider.effects) == 2, 15)
    called_paths = sorted(call.provider for call in cluster.provider.effects)
scenario.finish_check(
    called_paths == ["keyless", "new-url"],
    f"expected effects at ['keyless', 'new-url']; actual {called_paths}, removed providers {removed_names}",
    {},
)
