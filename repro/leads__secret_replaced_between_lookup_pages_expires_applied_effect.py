#!/usr/bin/env python3
"""A secret that is replaced between two pages of a verifying lookup is taken as proved, and an applied effect is recorded as expired.

The custom connector reads an account's journal in two pages, and its cursor carries the key's latest state so far.

Steps, on one node:
1. A charge is sent with account A's token. The provider accepts it as pending, the response is lost, and the token is revoked.
2. The token file gets A's new token. The first page of the verifying lookup finds the key.
3. Before the second page, the file gets account B's token by mistake. 4 s later it is corrected.
4. Account A applies the charge. The operator cancels the obligation, if it is still open.

Expected: `fulfilled`. Account B has never shown the key, so no abort may be sent to it.
Without the trigger, the file gets B's token just after the second page.
"""
import pathlib
import subprocess
import threading
import time

import connectors_support
from connectors_support import encode_json, support

STREAM = "project-1"
CONNECTOR_SOURCE = """
import dev.surety.sdk.connector.*;

public class JournalConnector implements Connector {
  public String getName() { return "journal"; }

  public List<Setting> getSettings() { return List.of(Setting.required("token").asSecret()); }

  public Contract declareContract(Contract configured) {
    return Contract.builder().keyRetention(Duration.ofHours(24)).lookupLag(Duration.ZERO).abort(true).build();
  }

  public Exchange buildSend(Call call) { return createExchange(call, ProviderRequest.post("/send")); }

  public Exchange buildAbort(Call call) { return createExchange(call, ProviderRequest.post("/abort")); }

  public Exchange buildLookup(Call call) {
    return createExchange(call, ProviderRequest.get(call.pageCursor().isEmpty() ? "/page-1" : "/page-2"));
  }

  private static Exchange createExchange(Call call, ProviderRequest request) {
    request.setHeader("Authorization", call.getSetting("token")).setHeader("Idempotency-Key", call.idempotencyKey());
    return new Exchange(request, response -> {
      if (response.getStatus() != 200) return Evidence.fromStatus(response.getStatus(), response.getBody());
      String state = response.getJson().path("state").asText(call.pageCursor().isEmpty() ? "absent" : call.pageCursor());
      if (response.getJson().path("has_more").asBoolean()) return Evidence.morePages(state);
      return switch (state) {
        case "applied" -> Evidence.applied(response.getJson());
        case "pending" -> Evidence.pending("");
        case "aborted" -> Evidence.aborted();
        default -> Evidence.absent();
      };
    });
  }
}"""
OLD_TOKEN, NEW_TOKEN, OTHER_TOKEN = "A-old-0123456789abcdef", "A-new-0123456789abcdef", "B-other-0123456789abcdef"
states_by_account: dict[str, str] = {}
is_token_replaced = threading.Event()


def write_token(token: str) -> None:
    token_file.with_suffix(".new").write_text(token)
    token_file.with_suffix(".new").replace(token_file)


def create_response(request: connectors_support.Request) -> bytes | None:
    token = request.headers["Authorization"]
    account = token[0]
    if token == OLD_TOKEN and states_by_account:
        return encode_json(401, {})
    if request.path == "/send":
        states_by_account.setdefault(account, "pending")
        return None
    if request.path == "/abort":
        if states_by_account.get(account) != "applied":
            states_by_account[account] = "aborted"
        return encode_json(200, {"state": states_by_account[account]})
    is_first_page = request.path == "/page-1"
    if token == NEW_TOKEN and is_first_page == connectors_support.HAS_TRIGGER and not is_token_replaced.is_set():
        write_token(OTHER_TOKEN)
        time.sleep(2)  # A node reads a secret file again after 1 s.
        is_token_replaced.set()
    entry = {"state": states_by_account[account]} if is_first_page and account in states_by_account else {}
    return encode_json(200, {**entry, "has_more": is_first_page})


with support.create_deployment() as deployment:
    provider = connectors_support.MockServer(create_response)
    token_file = deployment.directory / "provider-token"
    write_token(OLD_TOKEN)
    class_directory = pathlib.Path(deployment.compile_class(CONNECTOR_SOURCE))
    (class_directory / "META-INF/services").mkdir(parents=True)
    (class_directory / "META-INF/services/dev.surety.sdk.connector.Connector").write_text("JournalConnector\n")
    jar_file = deployment.directory / "connector.jar"
    subprocess.run([support.find_java_tool("jar"), "cf", str(jar_file), "-C", str(class_directory), "."], check=True)
    deployment.write_providers(
        {"payments": {"connector": "journal", "url": provider.url, "token": f"file:{token_file}"}}
    )
    deployment.nodes = [
        deployment.start_node("node-1", support.API_PORT, support.format_peers(1), "--connectors", str(jar_file))
    ]
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready")
    deployment.start_worker()
    support.require_precondition(
        support.wait_until(lambda: deployment.request_json("/v1/cluster")["workers"], 30), "the worker connects"
    )
    connectors_support.request_effect(deployment, STREAM, "payments", "customer", {})
    support.require_precondition(support.wait_until(lambda: states_by_account, 30), "the charge is sent")
    write_token(NEW_TOKEN)
    support.require_precondition(is_token_replaced.wait(60), "a lookup uses the new token")
    time.sleep(4)
    write_token(NEW_TOKEN)
    time.sleep(2)
    states_by_account["A"] = "applied"
    deployment.run_command("obligations", "cancel", deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"])
    outcomes = connectors_support.describe_outcomes(connectors_support.wait_for_outcomes(deployment, STREAM, 1, 70))
    print("calls:", *(f"{request.headers['Authorization'][:5]}{request.path}" for request in provider.requests))

connectors_support.finish_check(["fulfilled"], outcomes, f"states by account: {states_by_account}")
