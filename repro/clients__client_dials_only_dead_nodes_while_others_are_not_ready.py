#!/usr/bin/env python3
"""Two of five nodes are killed, so some partitions lose their quorum and no node is ready. Most partitions still work.

A Java client has an idle tail of a stream of a working partition, and after 10 s appends to that stream.
Expected: the append succeeds, as it does by plain HTTP. Without the trigger, the client has no tail.
"""
import time

import clients_support
import support

SOURCE = """
public class Producer {
  public static void main(String[] arguments) throws Exception {
    var client = SuretyClient.builder(arguments[0]).token(arguments[1]).retryTimeout(Duration.ofSeconds(15)).build();
    String stream = arguments[2];
    client.append(stream, NewEvent.of("1", "noted", 1));
    if (Boolean.parseBoolean(arguments[3])) {
      java.util.concurrent.CompletableFuture.runAsync(client.tail(stream, 1)::readNext);
    }
    Thread.sleep(10_000);
    try {
      System.out.println("offset " + client.append(stream, NewEvent.of("2", "noted", 2)));
    } catch (SuretyException e) {
      System.out.println(e.getMessage());
    }
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({}, 5)
    class_directory = deployment.compile_class(SOURCE)
    for node in (deployment.nodes.pop(), deployment.nodes.pop()):
        node["child"].kill()
    time.sleep(5)
    support.require_precondition(not any(map(support.is_ready, deployment.nodes)), "a partition has lost its quorum")
    streams = (f"project-{index}" for index in range(30))
    stream = next(name for name in streams if deployment.send_request(f"/v1/streams/{name}/events")[0] == 200)
    program = clients_support.ClientProgram(
        deployment, class_directory, "Producer", stream, str(clients_support.HAS_TRIGGER)
    )
    actual = program.read_line(90)
    http_status = deployment.send_request(f"/v1/streams/{stream}/events", b'{"id":"3","type":"noted"}')[0]
    support.require_precondition(http_status == 200, f"a plain HTTP append succeeds, actual status {http_status}")
support.report_failures([f"expected offset 1, actual: {actual}"] * (actual != "offset 1"), "the append got offset 1")
