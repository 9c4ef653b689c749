#!/usr/bin/env python3
"""A reader is in the first page of listRecords on a stream of 12,000 records. A restore then leaves the stream with one.

Expected: the listing ends or throws within 15 s. Without the trigger, the node is only restarted.
"""
import re
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram
from recovery_support import create_cluster, support, wait_until

SOURCE = """
public class Reader {
  public static void main(String[] arguments) throws Exception {
    try (var client = SuretyClient.builder(arguments[0]).token(arguments[1]).build()) {
      var records = client.listRecords("project", 0, Long.MAX_VALUE);
      System.out.println("started");
      System.in.read();
      System.out.println("ended after " + records.count() + " records");
    } catch (SuretyException exception) {
      System.out.println("failed: " + exception.getMessage());
    }
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


with create_cluster() as cluster:
    cluster.write_providers({})
    start_node()
    cluster.append_event("project", "first", "note")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])
    start_node()
    for batch in range(12):
        cluster.append_events("project", [{"id": f"{batch}-{index}", "type": "note"} for index in range(1000)])
    reader = ClientProgram(cluster, cluster.compile_class(SOURCE), "Reader")
    reader.read_line()
    cluster.terminate_nodes([1])
    if HAS_TRIGGER:
        cluster.restore_nodes([1])
    start_node()
    reader.write_line("continue")
    if wait_until(reader.lines.qsize, 15):
        support.report_failures([], reader.read_line())
    counts = re.findall(
        r'surety_http_requests_seconds_count\{.*/events".*\} (\S+)', cluster.send_request("/metrics")[1].decode()
    )
support.report_failures([f"the listing has not ended after 15 s and {sum(map(float, counts)):.0f} requests"], "")
