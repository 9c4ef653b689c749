#!/usr/bin/env python3
"""An emitted event silently loses a private boolean, because an unrelated getter also returns true.

Expected: the event fails, or the emitted event has the field. With --without-trigger, the class has no such getter.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = 1, eventTypes = "invoice")
public class TestProcessor implements Processor {
  public static class Transfer {
    private final long cents;
    private final boolean refund;

    public Transfer(long cents, boolean refund) {
      this.cents = cents;
      this.refund = refund;
    }

    public long getCents() { return cents; }
    GETTER
  }

  public void process(Event event, ProcessorContext context) {
    context.emitEvent("transfer.requested", new Transfer(4200, true));
  }
}""".replace(
    "GETTER", "public boolean isValid() { return cents > 0; }" if HAS_TRIGGER else ""
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deploy_version(deployment, deployment.compile_class(SOURCE), 1)
    deployment.append_event("project-1", "invoice-1", "invoice")
    deployment.wait_until_processed("project-1")
    emitted = deployment.read_data("project-1", "transfer.requested")
blackbox.finish(
    all("refund" in data for data in emitted), f'expected a failure or the field "refund"; actual {emitted}'
)
