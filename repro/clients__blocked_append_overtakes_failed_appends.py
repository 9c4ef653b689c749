#!/usr/bin/env python3
"""An outage outlasts the retry timeout while a producer is blocked on the client's full buffer.

The client has its default settings: a buffer of 64 MiB and a retry timeout of 60 s.
1. The only node is killed.
2. One thread calls `appendAsync` for events 0, 1, 2... of 100 kB on one stream. It stops at the first failure that it
   can observe. After about 670 calls the buffer is full, and one call blocks.
3. After 60 s the first append fails, and so do those that are queued behind it. The node is started again.
4. The producer waits for all results, and appends the failed events again in their order, as the manual says.

Expected: the stream has the events in the order of the calls. The call that was blocked behind the failed append
fails like the other queued ones. Without the trigger, the producer has only 300 events, so that no call blocks.
"""
import json
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, restart_node, support
import blackbox

SOURCE = """
import java.util.concurrent.*;

public class OrderedProducer {
  static NewEvent createEvent(int index) {
    return NewEvent.of(Integer.toString(index), "example", "x".repeat(100_000));
  }

  public static void main(String[] arguments) {
    try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      List<CompletableFuture<Long>> results = new ArrayList<>();
      while (results.size() < Integer.parseInt(arguments[2])
          && results.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
        results.add(client.appendAsync("project", createEvent(results.size())));
      }
      results.getFirst().exceptionally(failure -> null).join();
      System.out.println("the first append has failed");
      List<Integer> failedIndexes = new ArrayList<>();
      for (int index = 0; index < results.size(); index++) {
        if (results.get(index).exceptionally(failure -> null).join() == null) {
          failedIndexes.add(index);
        }
      }
      failedIndexes.stream().map(index -> client.appendAsync("project", createEvent(index))).toList()
          .forEach(CompletableFuture::join);
      System.out.println("[" + results.size() + "," + failedIndexes.size() + "]");
    }
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    class_directory = deployment.compile_class(SOURCE)
    node = deployment.nodes[0]
    node["child"].kill()
    node["child"].wait()
    program = ClientProgram(deployment, class_directory, "OrderedProducer", "1000" if HAS_TRIGGER else "300")
    program.read_line(90)
    restart_node(deployment, node)
    call_count, failed_count = json.loads(program.read_line(70))
    stored_indexes = [int(record["event"]["id"]) for record in deployment.read_stream("project")]

blackbox.finish(
    stored_indexes == list(range(call_count)),
    f"expected: events 0 to {call_count - 1} in the order of the calls; actual: {failed_count} of {call_count} "
    f"calls failed, and the stream has {len(stored_indexes)} events that start with {stored_indexes[:4]}",
)
