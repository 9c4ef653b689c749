#!/usr/bin/env python3
"""A node advertises a host name with an underscore, as a Docker Compose service can have.

1. One node starts with `--advertise-url http://surety_1:PORT`. The client's hosts file maps that name to 127.0.0.1.
2. A Java client with default settings gets the node's working URL, http://127.0.0.1:PORT.
3. It appends 20 events, 100 ms apart.

Expected: the node refuses the option, or all 20 appends succeed, if need be through the configured URL.
Without the trigger, the name is surety-1.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, support
import blackbox

HOST_NAME = "surety_1" if HAS_TRIGGER else "surety-1"
SOURCE = """
public class SteadyProducer {
  public static void main(String[] arguments) throws InterruptedException {
    System.setProperty("jdk.net.hosts.file", arguments[2]);
    try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      int storedCount = 0;
      String lastFailure = "none";
      for (int index = 0; index < 20; index++) {
        try {
          client.append("project", NewEvent.of(Integer.toString(index), "example", index));
          storedCount++;
        } catch (RuntimeException exception) {
          lastFailure = exception.toString();
        }
        Thread.sleep(100);
      }
      System.out.println(storedCount + " stored, last failure: " + lastFailure);
    }
  }
}"""

with support.create_deployment() as deployment:
    deployment.write_providers({})
    node = deployment.start_node(
        "node-1", support.API_PORT, support.format_peers(1), "--advertise-url", f"http://{HOST_NAME}:{support.API_PORT}"
    )
    deployment.nodes = [node]
    support.require_precondition(
        support.wait_until(lambda: node["child"].poll() is not None or support.is_ready(node), 60),
        "the node is ready or exits within 60 s",
    )
    if node["child"].poll() is not None:
        support.require_precondition("--advertise-url" in node["child"].log_file.read_text(), "the node starts")
        blackbox.finish(True, "expected: a refusal of the option or 20 stored; actual: the node refuses the option")
    hosts_file = deployment.directory / "hosts"
    hosts_file.write_text(f"127.0.0.1 localhost {HOST_NAME}\n")
    result = ClientProgram(deployment, deployment.compile_class(SOURCE), "SteadyProducer", str(hosts_file)).read_line(
        100
    )

blackbox.finish(result.startswith("20 stored"), f"expected: 20 stored; actual: {result}")
