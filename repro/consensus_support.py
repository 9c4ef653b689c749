"""Starts one node and a worker for the scripts about the reconciler and the scheduler."""
import http.client
import json
import pathlib
import sys
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import support

HAS_TRIGGER = "--without-trigger" not in sys.argv


def start_cluster(deployment: support.Deployment, providers: dict[str, Any], node_count: int = 1) -> None:
    deployment.start_nodes(providers, node_count)
    deployment.start_worker()
    support.require_precondition(
        support.wait_until(lambda: deployment.request_json("/v1/cluster")["workers"], 60), "a worker connects in 60 s"
    )


def request_effect(
    deployment: support.Deployment, stream: str, event_id: str, provider: str, target: str, **options: Any
) -> None:
    """Appends an event for which the example processor "relay" records one obligation."""
    effect = {"provider": provider, "target": target, "payload": {}, **options}
    deployment.append_event(stream, event_id, "effect.requested", {"effects": [effect]})


def get_event_id(request: support.Request) -> str:
    return json.loads(request.body)["payload"]["event_id"]


def list_obligations(deployment: support.Deployment, stream: str) -> list[dict[str, Any]]:
    return deployment.request_json(f"/v1/streams/{stream}/obligations?state=all")["obligations"]


def list_outcomes(deployment: support.Deployment, stream: str) -> list[str]:
    return [data.get("reason") or data["outcome"] for data in deployment.read_data(stream, support.SETTLED)]


def send_decision(deployment: support.Deployment, obligation_id: str, action: str, body: Any) -> tuple[int, Any]:
    """Unlike Deployment.send_request, it waits for a decision that the leader delays."""
    connection = http.client.HTTPConnection(deployment.nodes[0]["url"].removeprefix("http://"), timeout=30)
    headers = {"Authorization": f"Bearer {deployment.token}", "Content-Type": "application/json"}
    connection.request("POST", f"/v1/obligations/{obligation_id}/{action}", json.dumps(body), headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read())
