#!/usr/bin/env python3
"""AdminClient.runBulkAction throws with mayHaveTakenEffect() == false, after earlier pages have been applied.

Steps, on one node:
1. The provider is paused, and 2,500 obligations are open, which is more than one page.
2. A Java program runs the bulk action CANCEL. The node is stopped with SIGTERM while the program handles the first page's items.
3. The call throws. The node is started again.

Expected: mayHaveTakenEffect() is true if any obligation was cancelled.
Without the trigger, the node is stopped before the first page.
"""
import subprocess
import time

import undo_support
from undo_support import support

STREAM = "project-1"
OBLIGATION_COUNT = 2500
PROCESS = f"""for (int index = 0; index < {OBLIGATION_COUNT}; index++)
  context.recordObligation(Obligation.of("payments", "customer", Map.of("index", index)));"""
CLIENT_SOURCE = """
public class CancelProgram {
  static boolean hasWaited;

  static void waitForNodeStop() {
    if (!hasWaited) {
      hasWaited = true;
      System.out.println("waiting");
      new Scanner(System.in).nextLine();
    }
  }

  public static void main(String[] arguments) {
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).retryTimeout(Duration.ofSeconds(8)).build()) {
      if (!Boolean.parseBoolean(arguments[2])) waitForNodeStop();
      client.getAdmin().runBulkAction(AdminClient.BulkAction.CANCEL, "billing", Selection.ALL, false, "", item -> waitForNodeStop());
      System.out.println("completed");
    } catch (SuretyException exception) {
      System.out.println(exception.mayHaveTakenEffect() + " " + exception.getMessage());
    }
  }
}"""

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    undo_support.run_cli(deployment, "providers", "pause", "payments")
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    deployment.wait_until_processed(STREAM)
    node = deployment.nodes[0]
    program = subprocess.Popen(
        [
            support.find_java_tool("java"),
            "-cp",
            f"{support.get_class_path()}:{deployment.compile_class(CLIENT_SOURCE)}",
            "CancelProgram",
            node["url"],
            deployment.token,
            str(undo_support.HAS_TRIGGER),
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    deployment.children.append(program)
    support.require_precondition(
        program.stdout.readline().strip() == "waiting", "the program waits for the node to stop"
    )
    support.stop_process(node["child"])
    time.sleep(1)
    result = program.communicate("\n", timeout=60)[0].strip()
    print("result:", result)
    support.require_precondition(result.startswith(("true", "false")), "the call throws")
    node["child"] = deployment.start_command(node["arguments"])
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready again")
    cancelled_count = len(deployment.read_data(STREAM, support.SETTLED))

may_have_taken_effect = result.startswith("true")
support.blackbox.finish(
    may_have_taken_effect or not cancelled_count,
    f"expected: mayHaveTakenEffect() is true or nothing is cancelled; actual: {may_have_taken_effect}, "
    f"and {cancelled_count} of {OBLIGATION_COUNT} are cancelled",
)
