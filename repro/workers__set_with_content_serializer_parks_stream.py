#!/usr/bin/env python3
"""A payload has a Set whose elements are written by @JsonSerialize(contentUsing = ToStringSerializer.class).

Expected: the provider gets both recipients, as with 0.2.0. Without the trigger, the property is a List.
"""
import processors_support
import scenario

SOURCE = """
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;

@ProcessorSpec(id = "mail", start = StartPosition.EARLIEST, eventTypes = "mail.requested")
public class MailProcessor implements Processor {
  static final class Address {
    private final String text;
    Address(String text) { this.text = text; }
    public String toString() { return text; }
  }

  record Mail(String event_id, @JsonSerialize(contentUsing = ToStringSerializer.class) COLLECTION<Address> recipients) {}

  public void process(Event event, ProcessorContext context) {
    var recipients = COLLECTION.of(new Address("a@example.com"), new Address("b@example.com"));
    context.recordObligation(Obligation.of("keyed", "mail", new Mail(event.id(), recipients)));
  }
}""".replace(
    "COLLECTION", "Set" if scenario.HAS_TRIGGER else "List"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "mail.requested", {})
scenario.finish_check(
    [sorted(payload["recipients"]) for payload in payloads] == [["a@example.com", "b@example.com"]],
    f"expected one effect with two recipients, actual payloads={payloads} errors={errors}",
    {},
)
