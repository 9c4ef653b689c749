#!/usr/bin/env python3
"""A scoped admin token gives an account of a removed provider a new URL and a secret, here the root token.

The provider has an open obligation, which was recorded while the same token removed the provider.
Expected: set-account gets 403, and the new URL gets no secret. Without the trigger, the provider is not removed.
"""
import json
import threading

import access_support
from access_support import support

SOURCE = """
@ProcessorSpec(id = "mailer", start = StartPosition.EARLIEST, eventTypes = "mail.requested")
public class Mailer implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of(event.stream(), "inbox", Map.of()).withAccount("acme"));
  }
}"""


def send_as_operator(method: str, path: str, document: object = None) -> tuple[int, bytes]:
    body = None if document is None else json.dumps(document).encode()
    return access_support.send_request(method, path, token, body, headers={"Content-Type": "application/yaml"})


def try_removal_beside_append(name: str, append_delay_s: float) -> bool:
    """Returns whether provider `name` is paused and has an open obligation, and with the trigger is removed."""
    send_as_operator(
        "PUT", "/v1/providers", support.blackbox.create_configuration({**providers, name: mock.get_configuration()})
    )
    send_as_operator("POST", f"/v1/providers/{name}/pause")
    append = threading.Timer(append_delay_s, deployment.append_event, (name, "1", "mail.requested"))
    append.start()
    is_removed = (
        access_support.HAS_TRIGGER
        and send_as_operator("PUT", "/v1/providers", support.blackbox.create_configuration(providers))[0] == 200
    )
    append.join()
    if not support.wait_until(lambda: deployment.read_data(name, support.RECORDED), 0.3):
        return False
    if is_removed == access_support.HAS_TRIGGER:
        return True
    providers[name] = mock.get_configuration()
    return False


with support.create_deployment() as deployment:
    mock, other_mock = support.ScriptedProvider(), support.ScriptedProvider(support.PROVIDER_PORT + 1)
    providers = {"unused": mock.get_configuration()}
    deployment.start_nodes(providers)
    deployment.start_worker(deployment.compile_class(SOURCE))
    support.wait_until(lambda: deployment.request_json("/v1/cluster")["processors"], 60)
    token = access_support.create_token(deployment, "operator", ["admin"])
    names = (f"mail-{index}" for index in range(200) if try_removal_beside_append(f"mail-{index}", index % 20 * 0.002))
    name = next(names, None)
    support.require_precondition(name, "an obligation is recorded during a removal, in one of 200 tries")
    account = {"url": other_mock.get_configuration()["url"], "token": f"file:{deployment.token_file}"}
    status, _ = send_as_operator("PUT", f"/v1/providers/{name}/accounts/acme", account)
    send_as_operator("POST", f"/v1/providers/{name}/resume")
    support.wait_until(lambda: other_mock.requests or mock.requests, 15)
    has_leaked = any(deployment.token in (request.authorization or "") for request in other_mock.requests)

access_support.finish_check(
    not has_leaked, "the new URL does not get the root token", f"provider {name}, status {status}, sent: {has_leaked}"
)
