#!/usr/bin/env python3
"""A connector builds its path as the manual's does: "/customers/" + encodeComponent(target) + "/entries". The ledger
resolves dot segments, as RFC 3986 specifies. Its route /entries books to the platform's own account.
An obligation has the target "..".

Expected: no request reaches /entries, as with the `rest` connector. Without the trigger, the target is "../x".
"""
import json
import pathlib
import posixpath
import shutil
import threading
import time
from http.server import ThreadingHTTPServer

import sdks_support
import support

CONNECTOR = """
import dev.surety.sdk.connector.*;

public class LedgerConnector implements Connector {
  public String getName() {
    return "ledger";
  }

  public Contract declareContract(Contract configured) {
    return Contract.builder().keyRetention(Duration.ofHours(24)).build();
  }

  public Exchange buildSend(Call call) {
    ProviderRequest request =
        ProviderRequest.post("/customers/" + ProviderRequest.encodeComponent(call.target()) + "/entries")
            .setHeader("Idempotency-Key", call.idempotencyKey())
            .setJsonBody(call.parsePayload());
    return new Exchange(request, response -> switch (response.getStatus()) {
      case 201 -> Evidence.applied(response.getJson().required("entry"));
      case 422 -> Evidence.invalid(response.getBody());
      default -> Evidence.fromStatus(response.getStatus(), response.getBody());
    });
  }
}"""
routes = []


class LedgerHandler(support.blackbox.ProviderHandler):
    def do_POST(self) -> None:
        self.read_body()
        routes.append(posixpath.normpath(self.path.replace("%2E", ".").replace("%2e", ".")))
        self.wfile.write(support.encode_response(201, json.dumps({"entry": {"id": len(routes)}}).encode()))


with support.create_deployment() as deployment:
    ledger = ThreadingHTTPServer(("127.0.0.1", support.PROVIDER_PORT), LedgerHandler)
    threading.Thread(target=ledger.serve_forever, daemon=True).start()
    classes = pathlib.Path(deployment.compile_class(CONNECTOR))
    (classes / "META-INF/services").mkdir(parents=True)
    (classes / "META-INF/services/dev.surety.sdk.connector.Connector").write_text("LedgerConnector")
    jar = shutil.make_archive(str(deployment.directory / "connector"), "zip", classes)
    jar = shutil.move(jar, deployment.directory / "connector.jar")
    deployment.write_providers({"ledger": {"connector": "ledger", "url": f"http://127.0.0.1:{ledger.server_port}"}})
    deployment.nodes = [
        deployment.start_node("node-1", support.API_PORT, support.format_peers(1), "--connectors", str(jar))
    ]
    log_file = deployment.nodes[0]["child"].log_file
    support.require_precondition(deployment.wait_until_ready(60), f"the node is ready: {log_file.read_text()}")
    deployment.start_worker()
    targets = [".." if sdks_support.HAS_TRIGGER else "../x", "customer-1"]
    effects = [{"provider": "ledger", "target": target, "payload": {"cents": 4200}} for target in targets]
    deployment.append_event("project-1", "invoice-1", "effect.requested", {"effects": effects})
    support.require_precondition(
        support.wait_until(lambda: "/customers/customer-1/entries" in routes, 40), "customer-1 is charged"
    )
    time.sleep(2)
    outcomes = {it["target"]: it["outcome"] for it in deployment.read_data("project-1", support.SETTLED)}
other_routes = [route for route in routes if not route.startswith("/customers/")]
sdks_support.finish_check(
    not other_routes, f"expected no request outside /customers/, actual {other_routes}, with the outcomes {outcomes}"
)
