#!/usr/bin/env python3
"""A restarted producer repeats events whose data has a set that SortKeys does not put into one order.

Expected: each repeat gets the first offset. Without the trigger, a line has no reference to its order, and the dates are seconds apart.
"""
import clients_support
import support

SOURCE = """
public class Producer {
  static final boolean HAS_TRIGGER = @TRIGGER@;

  public static class Order {
    @JsonManagedReference private Set<Line> lines = new HashSet<>();

    public Set<Line> getLines() {
      return Collections.unmodifiableSet(lines);
    }
  }

  public static class Line {
    @JsonBackReference public Order order;
    public String sku;
  }

  public static void main(String[] arguments) {
    // Identity hash codes depend on the earlier work of a process.
    for (int count = Integer.parseInt(arguments[2]); count > 0; count--) {
      new Object().hashCode();
    }
    var order = new Order();
    List<Date> dates = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      var line = new Line();
      line.order = HAS_TRIGGER ? order : null;
      line.sku = "sku-" + index;
      order.lines.add(line);
      dates.add(new Date(index * (HAS_TRIGGER ? 10 : 10_000)));
    }
    List<String> refusals = new ArrayList<>();
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      Map.of("back-references", order, "dates", Set.copyOf(dates)).forEach((stream, data) -> {
        try {
          client.append(stream, NewEvent.of("1", "order.placed", data));
        } catch (SuretyException e) {
          refusals.add(stream + "=" + e.getStatus());
        }
      });
    }
    System.out.println(String.join(" ", refusals));
  }
}""".replace(
    "@TRIGGER@", str(clients_support.HAS_TRIGGER).lower()
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    class_directory = deployment.compile_class(SOURCE)
    refusals = {
        refusal
        for index in range(4)
        for refusal in clients_support.ClientProgram(deployment, class_directory, "Producer", str(index * 100))
        .read_line()
        .split()
    }
support.report_failures(
    [f"expected offset 0, actual {refusal}" for refusal in sorted(refusals)], "each repeat got offset 0"
)
