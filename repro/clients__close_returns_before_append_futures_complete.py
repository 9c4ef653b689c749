#!/usr/bin/env python3
"""A producer checks the results of its asynchronous appends after `SuretyClient.close()` has returned.

1. One node stores an event with the id "invoice-1".
2. A client calls `appendAsync` for 100 valid events, and then with that id and other data, which the node refuses with
   409. A callback records that failure. The client is closed by try-with-resources.
3. The producer then looks at the futures and at the recorded failure. Steps 2 and 3 run 300 times.

Expected: after `close()`, which "waits for the pending appends", every future is done, so that no failure is missed.
Without the trigger, the producer waits for the futures itself before it looks.
"""
import json
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, support
import blackbox

SOURCE = """
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class ClosingProducer {
  public static void main(String[] arguments) {
    int incompleteCount = 0;
    int missedFailureCount = 0;
    for (int round = 0; round < 300; round++) {
      var failure = new AtomicReference<Throwable>();
      List<CompletableFuture<Long>> offsets = new ArrayList<>();
      CompletableFuture<?> callback;
      try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
        for (int index = 0; index < 100; index++) {
          offsets.add(client.appendAsync("stream-" + index % 10, NewEvent.of("valid-" + index, "example", index)));
        }
        offsets.add(client.appendAsync("project", NewEvent.of("invoice-1", "example", "other data")));
        callback = offsets.getLast().handle((value, error) -> failure.getAndSet(error));
      }
      if (arguments[2].equals("False")) {
        callback.join();
        offsets.forEach(offset -> offset.exceptionally(error -> null).join());
      }
      boolean hasFailure = failure.get() != null;
      incompleteCount += offsets.stream().allMatch(CompletableFuture::isDone) ? 0 : 1;
      missedFailureCount += hasFailure ? 0 : 1;
      callback.join();
      if (failure.get() == null) {
        throw new IllegalStateException("The append was not refused");
      }
    }
    System.out.println("[" + incompleteCount + "," + missedFailureCount + "]");
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.append_event("project", "invoice-1", "example", "first data")
    program = ClientProgram(deployment, deployment.compile_class(SOURCE), "ClosingProducer", str(HAS_TRIGGER))
    incomplete_count, missed_failure_count = json.loads(program.read_line(100))

blackbox.finish(
    incomplete_count == 0,
    f"expected: no incomplete future after close() in 300 rounds; actual: {incomplete_count} rounds with one, "
    f"and {missed_failure_count} in which the refusal was not yet reported",
)
