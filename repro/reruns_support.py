"""The steps of docs/guides/bad-deploys.md, for the scripts about reruns."""
from typing import Any

from deploys_support import list_effects, require_precondition, run_cli, support, wait_until, wait_until_idle

STREAM = "project-1"


def append_and_settle(deployment: support.Deployment, event_id: str, event_type: str, data: Any) -> int:
    offset = deployment.append_event(STREAM, event_id, event_type, data)
    require_precondition(wait_until_idle(deployment, STREAM), f"{event_id} and its outcomes are processed within 30 s")
    return offset


def wait_for_records(deployment: support.Deployment, event_type: str, count: int) -> None:
    require_precondition(
        wait_until(lambda: len(deployment.read_data(STREAM, event_type)) >= count, 30),
        f"the stream has {count} records of type {event_type} within 30 s",
    )


def cancel_bad_version(deployment: support.Deployment, version: int) -> None:
    run_cli(deployment, "processors", "pause", "billing")
    run_cli(deployment, "processors", "cancel-obligations", "billing", "--processor-version", str(version))


def request_rerun(deployment: support.Deployment, since: str) -> dict[int, str]:
    """Returns the refusal of each listed offset, which is empty for an accepted event."""
    lines = run_cli(deployment, "processors", "rerun", "billing", "--since", since)
    print("rerun:", lines)
    return {line["offset"]: line.get("refusal") or "" for line in lines if "offset" in line}


def resume_billing(deployment: support.Deployment) -> None:
    run_cli(deployment, "processors", "resume", "billing")
    run_cli(deployment, "providers", "resume", "payments")
    require_precondition(wait_until_idle(deployment, STREAM), "the stream is idle within 30 s of the resume")


def list_payload_values(provider: support.ScriptedProvider, field: str) -> list[Any]:
    return [effect["payload"][field] for effect in list_effects(provider)]
