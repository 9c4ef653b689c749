#!/usr/bin/env python3
"""A thread waits in Tail.readNext. The node is killed, and another thread closes the tail 2 s later.

Expected: readNext returns null within 10 s ("Returns null once the tail is closed"). Without the trigger, the node stays up.
"""
import sys
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, support

SOURCE = """
public class Reader {
  public static void main(String[] arguments) throws Exception {
    Tail tail = SuretyClient.builder(arguments[0]).token(arguments[1]).build().tail("project", 0);
    var result = java.util.concurrent.CompletableFuture.supplyAsync(tail::readNext);
    System.out.println("started");
    System.in.read();
    tail.close();
    System.out.println(result.handle((record, error) -> String.valueOf(error == null ? record : error))
        .completeOnTimeout("still blocked 10 s after close()", 10, java.util.concurrent.TimeUnit.SECONDS).join());
  }
}"""
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    reader = ClientProgram(deployment, deployment.compile_class(SOURCE), "Reader")
    reader.read_line()
    if HAS_TRIGGER:
        deployment.nodes[0]["child"].kill()
    time.sleep(2)
    reader.write_line("close")
    result = reader.read_line()
support.report_failures([f"readNext: {result}"] * (result != "null"), "readNext returned null")
