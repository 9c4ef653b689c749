#!/usr/bin/env python3
"""A Java tail that has not returned a record yet skips acknowledged events after a restore.

1. One node stores a0 to a2, is backed up, and stores b3 to b5.
2. A consumer that has handled them opens a tail at offset 6. The stream is idle.
3. The backup is restored, and c3 to c7 are acknowledged at offsets 3 to 7.

Expected: `readNext` throws with status 409, or returns c3 to c7. It must not start at c6 without an error.
With --without-trigger, step 3 is a restart without a restore.
"""
import shutil
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, restart_node, support
import blackbox

SOURCE = """
public class TailConsumer {
  public static void main(String[] arguments) {
    try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build();
        Tail tail = client.tail("project", 6)) {
      System.out.println("open");
      for (var lastIds = new Scanner(System.in); lastIds.hasNextLine(); ) {
        String lastId = lastIds.nextLine();
        List<String> ids = new ArrayList<>();
        try {
          while (!ids.contains(lastId)) {
            ids.add(tail.readNext().id());
          }
        } catch (SuretyException exception) {
          ids.add("status=" + exception.getStatus());
        }
        System.out.println(String.join(" ", ids));
      }
    }
  }
}"""


def append_events(event_ids: str) -> None:
    for event_id in event_ids.split():
        deployment.append_event("project", event_id, "example")


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    node = deployment.nodes[0]
    data_directory = deployment.directory / f"data-{support.API_PORT}"
    backup_directory = deployment.directory / "backup"
    append_events("a0 a1 a2")
    support.stop_process(node["child"])
    shutil.copytree(data_directory, backup_directory)
    restart_node(deployment, node)
    append_events("b3 b4 b5")
    consumer = ClientProgram(deployment, deployment.compile_class(SOURCE), "TailConsumer")
    support.require_precondition(consumer.read_line() == "open", "the tail is open")
    support.stop_process(node["child"])
    if HAS_TRIGGER:
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
    restart_node(deployment, node)
    recovery_count = deployment.request_json("/v1/cluster")["recovery_count"]
    support.require_precondition(recovery_count == int(HAS_TRIGGER), "the node detects the restore")
    append_events("c3 c4 c5 c6 c7")
    consumer.write_line("c7")
    actual = consumer.read_line()
    stored_ids = " ".join(record["event"]["id"] for record in deployment.read_stream("project"))

expected = ["c3 c4 c5 c6 c7", *(["status=409"] if HAS_TRIGGER else [])]
blackbox.finish(
    actual in expected,
    f"expected: the tail gives one of {expected}; actual: '{actual}', "
    f"with recovery_count={recovery_count} and the stream '{stored_ids}'",
)
