#!/usr/bin/env python3
"""A payload has a set of two values whose custom serializer calls JsonGenerator.writeObjectField.

Expected: the event has its effect, as with 0.2.0. Without the trigger, the set is a List.
"""
import processors_support
import scenario

SOURCE = """
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;

@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  @JsonSerialize(using = LineSerializer.class)
  public record Line(String sku, List<String> tags) {}

  public static class LineSerializer extends JsonSerializer<Line> {
    public void serialize(Line line, JsonGenerator json, SerializerProvider provider) throws java.io.IOException {
      json.writeStartObject();
      json.writeStringField("sku", line.sku());
      json.writeObjectField("tags", line.tags());
      json.writeEndObject();
    }
  }

  public void process(Event event, ProcessorContext context) {
    var lines = @COLLECTION@.of(new Line("a", List.of("new")), new Line("b", List.of("used")));
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "lines", lines)));
  }
}""".replace(
    "@COLLECTION@", "Set" if scenario.HAS_TRIGGER else "List"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", None)
scenario.finish_check(len(payloads) == 1, f"expected 1 effect, actual {len(payloads)}; errors={errors}", {})
