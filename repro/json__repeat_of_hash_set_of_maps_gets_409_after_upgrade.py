#!/usr/bin/env python3
"""A producer repeats events with a HashSet of maps, URIs, dates or records, after it has upgraded the Java client.

These sets have the same order in every JVM, and 0.2.0 wrote them in that order. A List stands in for the copy of 0.2.0.
Expected: each repeat gets the first offset. Without the trigger, the elements are strings.
"""
import clients_support
import support

SOURCE = """
public class Producer {
  record Item(String sku, Optional<String> note) {}

  public static void main(String[] arguments) {
    Map<String, java.util.function.Function<String, Object>> factories = Map.of(
        "maps", sku -> Map.of("sku", sku),
        "uris", sku -> java.net.URI.create("urn:sku:" + sku),
        "dates", sku -> new Date(sku.hashCode() * 1000L),
        "records", sku -> new Item(sku, Optional.of("gift")));
    List<String> refusals = new ArrayList<>();
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      factories.forEach((stream, factory) -> {
        Set<Object> set = new HashSet<>();
        for (String sku : List.of("apple", "banana", "cherry", "date", "elder")) {
          set.add(@ELEMENT@);
        }
        client.append(stream, NewEvent.of("1", "order.placed", List.copyOf(set)));
        try {
          client.append(stream, NewEvent.of("1", "order.placed", set));
        } catch (SuretyException e) {
          refusals.add(stream + "=" + e.getStatus());
        }
      });
    }
    System.out.println(String.join(" ", refusals));
  }
}""".replace(
    "@ELEMENT@", "factory.apply(sku)" if clients_support.HAS_TRIGGER else "sku"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    refusals = (
        clients_support.ClientProgram(deployment, deployment.compile_class(SOURCE), "Producer").read_line().split()
    )
support.report_failures(
    [f"expected offset 0, actual {refusal}" for refusal in sorted(refusals)], "each repeat got offset 0"
)
