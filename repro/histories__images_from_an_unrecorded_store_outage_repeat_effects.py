#!/usr/bin/env python3
"""Disk images from an outage of the store still repeat effects, if the node had rebooted into that outage.

1. A power failure ends the node and the store. The node returns, and the store does not.
2. Six charges wait for the store. After 15 s of failing uploads, the disk is imaged.
3. The operator disables the archive and resumes the provider, and the charges happen. The disk is lost.
4. The store returns. The node boots from the image, without --restore.

Expected: no charge is repeated. The node may exit, or pause its providers.
With --without-trigger, only the store fails in step 1.
"""

import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, has_exited, require_precondition, scenario, wait_until

STREAMS = [f"project-{index}" for index in range(6)]


def request_charge(stream: str) -> None:
    deployment.append_events(stream, [scenario.create_request("charge-1", "keyless", "customer")])


with create_deployment() as deployment:
    effects = deployment.provider.effects
    deployment.write_providers(deployment.provider.get_configuration("keyless"))
    nodes = deployment.start_generation(1, "--partitions", "1")
    deployment.enable_archive()
    deployment.start_workers(1)
    deployment.wait_for_uploads()
    if scenario.HAS_TRIGGER:
        deployment.kill_nodes(nodes)
        deployment.clear_witnesses(nodes)
    deployment.store.set_available(False)
    if scenario.HAS_TRIGGER:
        deployment.restart_node(nodes[0])
        deployment.require_ready()
    for stream in STREAMS:
        request_charge(stream)
        time.sleep(2.5)
    deployment.save_images(nodes)

    deployment.disable_archive_without_store()
    deployment.resume_providers()
    require_precondition(wait_until(lambda: len(effects) == len(STREAMS), 30), "the charges happen")
    deployment.kill_nodes(nodes)
    deployment.store.set_available(True)

    deployment.boot_images(nodes)
    require_precondition(deployment.wait_for_start(nodes) or has_exited(nodes[0]), "the node starts")
    wait_until(lambda: has_exited(nodes[0]) or len(effects) > len(STREAMS), 20)
    time.sleep(2)
    effect_count = len(effects)
scenario.finish_check(effect_count == len(STREAMS), f"charges: expected {len(STREAMS)}; actual {effect_count}", {})
