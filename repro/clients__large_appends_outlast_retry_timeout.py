#!/usr/bin/env python3
"""A client sends 48 events of 900 kB to as many streams while its only node is paused. retryTimeout is 5 s.

Expected: every append has failed, and close() has returned, within 20 s. Without the trigger, the events have 9 kB.
"""
import signal

import clients_support
import support

SOURCE = """
public class Producer {
  public static void main(String[] arguments) throws Exception {
    var client = SuretyClient.builder(arguments[0]).token(arguments[1])
        .requestTimeout(Duration.ofSeconds(2)).retryTimeout(Duration.ofSeconds(5)).build();
    System.out.println(client.append("warm-up", NewEvent.of("1", "noted", 1)));
    System.in.read();
    long startMs = System.currentTimeMillis();
    for (int index = 0; index < 48; index++) {
      client.appendAsync("project-" + index, NewEvent.of("1", "noted", "x".repeat(Integer.parseInt(arguments[2]))));
    }
    Thread closer = Thread.ofVirtual().start(client::close);
    closer.join(Long.parseLong(arguments[3]));
    System.out.println((System.currentTimeMillis() - startMs) / 1000);
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    data_length = "900000" if clients_support.HAS_TRIGGER else "9000"
    program = clients_support.ClientProgram(
        deployment, deployment.compile_class(SOURCE), "Producer", data_length, "21000"
    )
    program.read_line()
    deployment.nodes[0]["child"].send_signal(signal.SIGSTOP)
    program.write_line("")
    elapsed_s = int(program.read_line(150))
support.report_failures(
    [f"expected a result for each append within 20 s, actual: close() still waits after {elapsed_s} s"]
    * (elapsed_s > 20),
    f"close() returned after {elapsed_s} s",
)
