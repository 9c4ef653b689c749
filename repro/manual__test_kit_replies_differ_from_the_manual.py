#!/usr/bin/env python3
"""A test uses the kit's default provider with two scripted replies, as the manual's table of FakeProvider describes them.

Expected: Reply.neverAnswered() gives Outcome.Unknown within 25 hours ("after 24 hours"), and
Reply.invalid(...).afterPending(5 minutes) gives Outcome.Failed within 25 hours, or is refused when it is enqueued.
Without the trigger, the provider has no keys, and the second reply is Reply.declined(...).afterPending(5 minutes).
"""
import glob
import pathlib
import subprocess
import tempfile

import manual_support  # adds lib/ to the module path
import scenario
import support

SOURCE = """
import dev.surety.sdk.connector.Contract;
import dev.surety.testkit.*;

public class KitCheck {
  @ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = "invoice.finalized")
  public static class BillingProcessor implements Processor {
    public void process(Event event, ProcessorContext context) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 4200)));
    }
  }

  static String findOutcome(Reply reply, boolean hasDefaultContract) {
    ProcessorTestKit kit = ProcessorTestKit.create(BillingProcessor::new);
    FakeProvider payments = hasDefaultContract ? kit.addProvider("payments") : kit.addProvider("payments",
        Contract.builder().requestLifetime(Duration.ofMinutes(1)).lookupLag(Duration.ZERO).build());
    try {
      payments.enqueueReplies(reply);
    } catch (IllegalArgumentException exception) {
      return "refused 0";
    }
    kit.append("project-1", "invoice.finalized", Map.of());
    int hourCount = 0;
    while (kit.getOutcomes("project-1").isEmpty() && hourCount < 100) {
      kit.advanceTime(Duration.ofHours(1));
      hourCount++;
    }
    return kit.getOutcomes("project-1").getFirst().getClass().getSimpleName() + " " + hourCount;
  }

  public static void main(String[] arguments) {
    boolean hasTrigger = Boolean.parseBoolean(arguments[0]);
    System.out.println(findOutcome(Reply.neverAnswered(), hasTrigger));
    System.out.println(findOutcome((hasTrigger ? Reply.invalid("no") : Reply.declined("no")).afterPending(Duration.ofMinutes(5)), hasTrigger));
  }
}"""

scenario.prepare_check()
kit_paths = glob.glob("maven/dev/surety/surety-testkit/*/*[0-9].jar") + glob.glob("testkit/target/classes")
scenario.require_precondition(kit_paths, "the test kit is built")
with tempfile.TemporaryDirectory(prefix="repro-") as directory:
    source_file = pathlib.Path(directory, "KitCheck.java")
    source_file.write_text(support.JAVA_IMPORTS + SOURCE)
    result = subprocess.run(
        [
            support.find_java_tool("java"),
            "-cp",
            f"{kit_paths[0]}:{support.get_class_path()}",
            str(source_file),
            str(scenario.HAS_TRIGGER),
        ],
        capture_output=True,
        text=True,
    )
scenario.require_precondition(result.returncode == 0, f"the test runs: {result.stderr[-300:]}")
(unanswered, unanswered_hours), (pending, pending_hours) = (line.split() for line in result.stdout.splitlines())
scenario.finish_check(
    unanswered == "Unknown" and int(unanswered_hours) <= 25 and pending in ("Failed", "refused"),
    f"expected Unknown within 25 h and Failed, actual {unanswered} within {unanswered_hours} h and {pending} within {pending_hours} h",
    {},
)
