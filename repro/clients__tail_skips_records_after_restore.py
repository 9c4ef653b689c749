#!/usr/bin/env python3
"""A stream is restored from a backup, and grows again before a Java tail reconnects.

1. One node stores events a0 to a2. It is stopped, its data directory is copied, and it is started again.
2. It stores b3 to b5. A tail reads all six records, and its consumer is then busy with the last one.
3. The node is stopped, the copy is put in place, and the node is started again. The stream has three records.
4. A producer appends c3 to c7, which are acknowledged at offsets 3 to 7.
5. The consumer calls `readNext` again.

Expected: `readNext` throws with status 409, because the restore has removed records that the tail has returned. It must
not continue at offset 6, which omits the acknowledged events c3 to c5 without any error.
Without the trigger, step 3 is a restart without a restore, and the tail returns c3 to c7.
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
        Tail tail = client.tail("project", 0)) {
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
    consumer.write_line("b5")
    support.require_precondition(consumer.read_line() == "a0 a1 a2 b3 b4 b5", "the tail reads six records")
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

expected = "status=409" if HAS_TRIGGER else "c3 c4 c5 c6 c7"
blackbox.finish(
    actual == expected,
    f"expected: after b5 the tail gives '{expected}'; actual: '{actual}', "
    f"with recovery_count={recovery_count} and the stream '{stored_ids}'",
)
