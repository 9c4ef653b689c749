#!/usr/bin/env python3
"""A processor has its own mapper, `new ObjectMapper().findAndRegisterModules()`, and writes a record with an Instant
and an Optional. Its jar has only its own classes, as the manual's pom.xml (SDK and Jackson `provided`) builds it.
The same code first runs on the flat class path of a unit test, and then in a worker.

Expected: the worker records the same text as the unit test, because the manual says that a processor sees Jackson's
`java.time` and `Optional` modules. Without the trigger, the mapper registers the two modules by name.
"""
import subprocess

import manual_support
import scenario
import support

MAPPER = (
    "findAndRegisterModules()"
    if scenario.HAS_TRIGGER
    else "registerModules(new com.fasterxml.jackson.datatype.jsr310.JavaTimeModule(), new com.fasterxml.jackson.datatype.jdk8.Jdk8Module())"
)
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  static final com.fasterxml.jackson.databind.ObjectMapper MAPPER = new com.fasterxml.jackson.databind.ObjectMapper().REGISTRATION;

  public record Receipt(long cents, Instant paidAt, Optional<String> coupon) {}

  static String formatReceipt() {
    try {
      return MAPPER.writeValueAsString(new Receipt(4200, Instant.parse("2027-01-31T09:30:00Z"), Optional.of("SPRING")));
    } catch (java.io.IOException exception) {
      throw new java.io.UncheckedIOException(exception);
    }
  }

  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "receipt", formatReceipt())));
  }

  public static void main(String[] arguments) {
    System.out.print(formatReceipt());
  }
}""".replace(
    "REGISTRATION", MAPPER
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    jar_file = manual_support.create_jar(manual_support.compile_sources(deployment, SOURCE))
    expected = subprocess.run(
        [support.find_java_tool("java"), "-cp", f"{jar_file}:{support.get_class_path()}", "BillingProcessor"],
        capture_output=True,
        text=True,
    ).stdout
    scenario.require_precondition(expected, "the code runs on a unit test's class path")
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    deployment.start_workers(1, jar_file)
    deployment.append_event("project-1", "invoice-1", "invoice.finalized", {})
    scenario.require_precondition(
        scenario.wait_until(
            lambda: deployment.provider.effects
            or any(failure["parked"] for failure in manual_support.list_failures(deployment)),
            60,
        ),
        "the event has an effect or is parked within 60 s",
    )
    actual = [call.payload["receipt"] for call in deployment.provider.effects]
    errors = [failure["error"].splitlines()[0][:190] for failure in manual_support.list_failures(deployment)]
scenario.finish_check(
    actual == [expected], f"expected one effect with {expected}, actual effects={actual} parked={errors}", {}
)
