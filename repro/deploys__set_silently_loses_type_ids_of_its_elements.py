#!/usr/bin/env python3
"""A Set property with @JsonTypeInfo is written without its elements' type ids, so a credit looks like a fee.

Expected: the provider gets {"kind":"credit","cents":500}, as from c278b74. With --without-trigger, the property is a List.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, support
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = 1, eventTypes = "invoice")
public class TestProcessor implements Processor {
  public sealed interface Item {}
  public record Fee(int cents) implements Item {}
  public record Credit(int cents) implements Item {}
  public record Invoice(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
      @JsonSubTypes({@JsonSubTypes.Type(value = Fee.class, name = "fee"), @JsonSubTypes.Type(value = Credit.class, name = "credit")})
      COLLECTION<Item> items) {}

  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", new Invoice(COLLECTION.of(new Credit(500)))));
  }
}""".replace(
    "COLLECTION", "Set" if HAS_TRIGGER else "List"
)
EXPECTED = [{"items": [{"kind": "credit", "cents": 500}]}]

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    deploy_version(deployment, deployment.compile_class(SOURCE), 1)
    deployment.append_event("project-1", "invoice-1", "invoice")
    require_precondition(wait_until(lambda: provider.effects, 40), "the provider gets a request")
    payloads = provider.get_payloads("project-1")
blackbox.finish(payloads == EXPECTED, f"expected {EXPECTED}; actual {payloads}")
