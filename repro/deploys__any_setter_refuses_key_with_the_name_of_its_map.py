#!/usr/bin/env python3
"""A class that collects unknown keys with @JsonAnySetter refuses an event that has a key with the name of its map.

Expected: the event is processed, as on c278b74. With --without-trigger, the key has another name.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = 1, eventTypes = "invoice")
public class TestProcessor implements Processor {
  public static class Invoice {
    public long cents;
    private final Map<String, Object> properties = new HashMap<>();

    @JsonAnySetter
    public void putProperty(String name, Object value) { properties.put(name, value); }

    @JsonAnyGetter
    public Map<String, Object> listProperties() { return properties; }
  }

  public void process(Event event, ProcessorContext context) {
    context.set(StateKey.of("cents", Long.class), event.dataAs(Invoice.class).cents);
  }
}"""

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deploy_version(deployment, deployment.compile_class(SOURCE), 1)
    data = {"cents": 4200, "properties" if HAS_TRIGGER else "labels": {"plan": "team"}}
    deployment.append_event("project-1", "invoice-1", "invoice", data)
    failure = deployment.wait_until_processed("project-1")["failure"]
blackbox.finish(not failure, f"expected no failure; actual {failure and failure['error'][:200]}")
