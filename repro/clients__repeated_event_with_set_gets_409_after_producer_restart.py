#!/usr/bin/env python3
"""A producer repeats an event after its own restart. The event's data is a record with a `Set.of(...)`.

1. A producer process appends NewEvent.of("invoice-7", ..., new Invoice(500, Set.of(six strings))), and exits.
2. The same program runs seven more times, with an equal Java value.

Expected: every run gets offset 0, because "a repeat is harmless, also after your own process has restarted".
Without the trigger, the set is a TreeSet.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, support
import blackbox

RUN_COUNT = 8
SOURCE = """
public class RestartedProducer {
  public record Invoice(long amountCents, Set<String> labels) {}

  public static void main(String[] arguments) {
    Set<String> labels = Set.of("annual", "card", "domestic", "priority", "renewal", "team");
    var invoice = new Invoice(500, arguments[2].equals("True") ? labels : new TreeSet<>(labels));
    try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      System.out.println("offset=" + client.append("project", NewEvent.of("invoice-7", "example", invoice)));
    } catch (SuretyException exception) {
      System.out.println("status=" + exception.getStatus());
    }
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    class_directory = deployment.compile_class(SOURCE)
    results = [
        ClientProgram(deployment, class_directory, "RestartedProducer", str(HAS_TRIGGER)).read_line()
        for _ in range(RUN_COUNT)
    ]

blackbox.finish(
    set(results) == {"offset=0"}, f"expected: offset=0 in each of {RUN_COUNT} runs; actual: {' '.join(results)}"
)
