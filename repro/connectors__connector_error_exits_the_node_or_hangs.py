#!/usr/bin/env python3
"""A custom connector throws a java.lang.Error once, while it reads a reply or while it builds a send.

ServiceConfigurationError stands for those that libraries throw, such as IOError and Kotlin's NotImplementedError.

Expected: both obligations are fulfilled within 30 s. docs/reference/connectors.md: a connector that "throws while reading" gives
Unknown, and one that "throws anything else while building" pauses the target.
Without the trigger, the connector throws IllegalStateException.
"""
import pathlib
import sys
import zipfile

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

CASES = ["read", "build"]
SOURCE = """
import dev.surety.sdk.connector.*;
public class FailingConnector implements Connector {
  private static final Set<String> FAILED_STEPS = java.util.concurrent.ConcurrentHashMap.newKeySet();
  public String getName() { return "failing"; }
  public List<Setting> getSettings() { return List.of(); }
  public Contract declareContract(Contract configured) { return configured; }
  public Exchange buildSend(Call call) {
    failOnce(call, "build");
    return new Exchange(ProviderRequest.post("/" + call.idempotencyKey()), response -> {
      failOnce(call, "read");
      return Evidence.applied(response.getJson());
    });
  }
  private static void failOnce(Call call, String step) {
    if (call.target().equals(step) && FAILED_STEPS.add(step)) { throw new %s("no implementation found"); }
  }
}
""" % (
    "ServiceConfigurationError" if mocks.HAS_TRIGGER else "IllegalStateException"
)

server = mocks.MockServer(lambda request: mocks.encode_json(200, {}))
with support.create_deployment() as deployment:
    jar = deployment.directory / "connector.jar"
    with zipfile.ZipFile(jar, "w") as archive:
        archive.write(
            pathlib.Path(deployment.compile_class(SOURCE), "FailingConnector.class"), "FailingConnector.class"
        )
        archive.writestr("META-INF/services/dev.surety.sdk.connector.Connector", "FailingConnector\n")
    deployment.write_providers(
        {
            "custom": {
                "connector": "failing",
                "url": server.url,
                "call_timeout": "2s",
                "contract": {"key_retention": "24h"},
            }
        }
    )
    deployment.nodes = [
        deployment.start_node("node-1", support.API_PORT, support.format_peers(1), "--connectors", str(jar))
    ]
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready")
    deployment.start_worker()
    node = deployment.nodes[0]["child"]
    actual = {}
    for case in CASES:
        mocks.request_effect(deployment, case, "custom", case, {})
        support.wait_until(lambda: node.poll() is not None or mocks.has_outcome(deployment, case), 30)
        if node.poll() is not None:
            actual[case] = f"the node exited with {node.returncode}"
            break
        actual[case] = mocks.describe_outcomes(deployment.read_data(case, support.SETTLED)) or [
            "open: " + item["waiting_reason"] for item in mocks.list_open_obligations(deployment, case)
        ]
mocks.finish_check({case: ["fulfilled"] for case in CASES}, actual)
