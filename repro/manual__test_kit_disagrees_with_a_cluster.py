#!/usr/bin/env python3
"""The test kit gives four results that contradict docs/guides/writing-processors.md#the-test-kit, or that no cluster gives.

1. Under a contract with `cleanup` and without keys, a fulfilled obligation has two effects.
2. A chain of 30,000 emitted events fails as an endless loop, although the documented limit is 100,000.
3. `addProvider` restarts a stopped worker, although "events wait for the next `deploy` or `evict`".
4. `append` "with a fresh id" stores nothing if the test has used the id "event-1".

Without the trigger: no `cleanup`, 10,000 events, no `addProvider`, and the id "first".
"""
import glob
import pathlib
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
import dev.surety.sdk.connector.Contract;
import dev.surety.testkit.*;

public class KitCheck {
  @ProcessorSpec(id = "check", start = StartPosition.EARLIEST)
  public static class CheckProcessor implements Processor {
    public void process(Event event, ProcessorContext context) {
      if (event.type().equals("charge")) {
        context.recordObligation(Obligation.of("payments", "customer", 500));
      } else if (event.data().asInt() > 1) {
        context.emitEvent("count", event.data().asInt() - 1);
      }
    }
  }

  static void compareCounts(String description, int expected, int actual) {
    if (expected != actual) {
      System.out.println(description + ": expected " + expected + ", actual " + actual);
    }
  }

  public static void main(String[] arguments) {
    boolean hasTrigger = Boolean.parseBoolean(arguments[0]);
    var kit = ProcessorTestKit.create(CheckProcessor::new);
    var contract = Contract.builder().requestLifetime(Duration.ofMinutes(2)).lookupLag(Duration.ZERO);
    FakeProvider payments = kit.addProvider("payments", contract.cleanup(hasTrigger).build());
    kit.append("cleanup", "charge", 1);
    kit.advanceTime(Duration.ofHours(1));
    compareCounts("effects of one obligation", 1, payments.getEffects().size());

    kit = ProcessorTestKit.create(CheckProcessor::new);
    try {
      kit.append("chain", "count", hasTrigger ? 30_000 : 10_000);
    } catch (AssertionError error) {
      System.out.println("a finite chain: " + error.getMessage());
    }

    kit = ProcessorTestKit.create(CheckProcessor::new);
    kit.stopWorker();
    kit.append("stopped", "count", 2);
    if (hasTrigger) {
      kit.addProvider("payments");
    }
    compareCounts("events while the worker is stopped", 1, kit.getEvents("stopped").size());

    kit = ProcessorTestKit.create(CheckProcessor::new);
    kit.append("ids", hasTrigger ? "event-1" : "first", "count", 1);
    kit.append("ids", "count", 1);
    compareCounts("events after two appends", 2, kit.getEvents("ids").size());
  }
}"""

subprocess.run(["bin/surety", "--version"], stdout=subprocess.DEVNULL, check=True)  # builds a checkout
kit_paths = glob.glob("maven/dev/surety/surety-testkit/*/*[0-9].jar") + glob.glob("testkit/target/classes")
support.require_precondition(kit_paths, "the test kit is built")
with tempfile.TemporaryDirectory(prefix="repro-") as directory:
    source_file = pathlib.Path(directory, "KitCheck.java")
    source_file.write_text(support.JAVA_IMPORTS + SOURCE)
    class_path = f"{kit_paths[0]}:{support.get_class_path()}"
    result = subprocess.run(
        [support.find_java_tool("java"), "-cp", class_path, str(source_file), str(HAS_TRIGGER)],
        capture_output=True,
        text=True,
    )
support.require_precondition(result.returncode == 0, f"the test runs: {result.stderr[-300:]}")
support.report_failures(result.stdout.splitlines(), "the kit gave the documented results")
