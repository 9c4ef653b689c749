#!/usr/bin/env python3
"""A data class with a private field that is no property silently merges the keys "7" and "007" of a Map<Integer, Long>.

Expected: the event fails, as on c278b74. With --without-trigger, the class has no private field.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = 1, eventTypes = "invoice")
public class TestProcessor implements Processor {
  public static class Invoice {
    public Map<Integer, Long> centsByItem;
    FIELD
  }

  public void process(Event event, ProcessorContext context) {
    long cents = event.dataAs(Invoice.class).centsByItem.values().stream().mapToLong(Long::longValue).sum();
    context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", cents)));
  }
}""".replace(
    "FIELD", "private String cachedText;" if HAS_TRIGGER else ""
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deploy_version(deployment, deployment.compile_class(SOURCE), 1)
    deployment.append_event("project-1", "invoice-1", "invoice", {"centsByItem": {"7": 4000, "007": 200}})
    deployment.wait_until_processed("project-1")
    payloads = [obligation["payload"] for obligation in deployment.read_data("project-1", support.RECORDED)]
blackbox.finish(not payloads, f"expected a failed event and no charge; actual charges {payloads}")
