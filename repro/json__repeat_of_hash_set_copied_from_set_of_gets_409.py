#!/usr/bin/env python3
"""A restarted producer repeats an event with a HashSet of maps, which it has collected from a Set.of.

Elements of one bucket keep their insertion order, which differs between JVMs.
Expected: each repeat gets the first offset. Without the trigger, the result is an unmodifiable set.
"""
import clients_support
import support

SOURCE = """
public class Producer {
  public static void main(String[] arguments) {
    var items = Set.of("apple", "banana", "cherry", "date", "elder", "fig", "grape", "kiwi", "lemon", "mango", "olive", "pear")
        .stream().map(sku -> Map.of("sku", sku)).collect(java.util.stream.Collectors.@COLLECTOR@());
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      client.append("order-1", NewEvent.of("1", "order.placed", items));
      System.out.println(200);
    } catch (SuretyException e) {
      System.out.println(e.getStatus());
    }
  }
}""".replace(
    "@COLLECTOR@", "toSet" if clients_support.HAS_TRIGGER else "toUnmodifiableSet"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    class_directory = deployment.compile_class(SOURCE)
    statuses = [clients_support.ClientProgram(deployment, class_directory, "Producer").read_line() for _ in range(8)]
support.report_failures([f"expected only 200, actual {statuses}"] * (set(statuses) != {"200"}), "each repeat got 200")
