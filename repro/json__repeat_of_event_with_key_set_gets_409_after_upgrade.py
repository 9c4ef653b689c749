#!/usr/bin/env python3
"""A producer repeats an event whose data has the keySet() of a HashMap, after it has upgraded the Java client.

That set has the same order in every JVM, and 0.2.0 wrote it in that order. A List stands in for the copy of 0.2.0.
Expected: the repeat gets the first offset. Without the trigger, the set is a HashSet of the same strings.
"""
import clients_support
import support

SOURCE = """
public class Producer {
  public static void main(String[] arguments) {
    Map<String, Integer> quantities = new HashMap<>();
    for (String sku : List.of("apple", "banana", "cherry")) {
      quantities.put(sku, 1);
    }
    Set<String> skus = SKUS;
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      client.append("project-1", NewEvent.of("order-1", "order.placed", Map.of("skus", List.copyOf(skus))));
      System.out.println(client.append("project-1", NewEvent.of("order-1", "order.placed", Map.of("skus", skus))));
    } catch (SuretyException e) {
      System.out.println(e.getStatus() + " " + e.getMessage());
    }
  }
}""".replace(
    "SKUS", "quantities.keySet()" if clients_support.HAS_TRIGGER else "new HashSet<>(quantities.keySet())"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    actual = clients_support.ClientProgram(deployment, deployment.compile_class(SOURCE), "Producer").read_line()
support.report_failures([f"expected offset 0, actual {actual}"] * (actual != "0"), "the repeat got offset 0")
