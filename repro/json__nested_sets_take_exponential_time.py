#!/usr/bin/env python3
"""An event of 1 kB holds a chain of 40 tasks, each with a Set of subtasks. A processor forwards it in a payload.

Expected: the provider gets it within 20 s; 0.2.0 takes milliseconds. Without the trigger, the subtasks are a List.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "tasks", start = StartPosition.EARLIEST, eventTypes = "plan.requested")
public class PlanProcessor implements Processor {
  record Task(String name, COLLECTION<Task> subtasks) {}

  record Plan(String event_id, Task root) {}

  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("keyed", "plan", new Plan(event.id(), event.dataAs(Task.class))));
  }
}""".replace(
    "COLLECTION", "Set" if scenario.HAS_TRIGGER else "List"
)

task = {"name": "last", "subtasks": []}
for index in range(39):
    task = {"name": str(index), "subtasks": [task]}

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    worker = processors_support.start_worker(deployment, deployment.compile_class(SOURCE))
    processors_support.wait_until_connected(deployment, [worker])
    deployment.append_event("project-1", "event-1", "plan.requested", task)
    scenario.wait_until(lambda: deployment.provider.effects, 20)
    roots = [call.payload["root"] for call in deployment.provider.effects]
scenario.finish_check(roots == [task], f"expected one effect within 20 s, actual effect_count={len(roots)}", {})
