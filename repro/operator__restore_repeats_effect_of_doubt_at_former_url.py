#!/usr/bin/env python3
"""After a restore, the forgotten attempt of a pinned obligation is looked up only at its former URL.

1. A keyless provider drops a request, and its URL is then changed. The backup has the new URL and the pinned doubt.
2. The node runs on: the former URL proves absence, and the request is fulfilled at the new one.
3. The backup is restored. The settings are those of the backup.

Expected: one effect. With --without-trigger, the URL does not change.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project-1"
dropped_calls = []


def look_up_key(handler: scenario.ProviderHandler) -> None:
    """Each URL knows only its own effects."""
    _, name, key = handler.path.split("/")
    is_applied = any((call.provider, call.key) == (name, key) for call in provider.effects)
    handler.write_response((200, {"state": "applied" if is_applied else "absent", "result": {}}))


def drop_call(call: scenario.Call) -> scenario.Response:
    cluster.request_json("/v1/providers/chat/pause", {})
    dropped_calls.append(call)
    return 500, "error"


def write_url(name: str) -> None:
    cluster.write_providers({"chat": provider.get_configuration(name)[name]})


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def resume_and_settle() -> list:
    start_node()
    cluster.resume_provider("chat")
    return wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 30)


scenario.ProviderHandler.do_GET = look_up_key
with create_cluster() as cluster:
    provider = cluster.provider
    provider.handle_send = drop_call
    write_url("keyless-old")
    start_node()
    cluster.start_workers(1)
    cluster.append_events(STREAM, [scenario.create_request("message", "chat", "channel")])
    require_precondition(wait_until(lambda: dropped_calls, 30), "the first request arrives")
    provider.handle_send = provider.apply_effect
    write_url("keyless-new" if scenario.HAS_TRIGGER else "keyless-old")
    require_precondition(
        cluster.run_command("providers", "apply", str(cluster.directory / "providers.yaml")).returncode == 0,
        "the URL is applied",
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    require_precondition(
        resume_and_settle() and len(provider.effects) == 1, "the obligation is fulfilled once before the restore"
    )
    cluster.terminate_nodes([1])
    cluster.restore_nodes([1])
    outcomes = [data["outcome"] for data in resume_and_settle()]
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    urls = [call.provider for call in provider.effects]
scenario.finish_check(len(urls) == 1, f"expected 1 effect; actual {urls}, recorded as {outcomes}", {})
