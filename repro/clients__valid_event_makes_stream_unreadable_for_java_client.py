#!/usr/bin/env python3
"""An event whose data has many keys with one hash code is stored, and the Java client and the CLI cannot read it.

1. One node stores three events. The second has 12 kB of valid JSON: an object with the 512 keys that are nine
   repetitions of "Ab" or "BA", as a forwarded webhook or form can contain. The node accepts such keys by design.
2. `surety read` reads the stream.
3. A Java tail calls `readNext` three times, and continues after an exception, as its Javadoc allows.

Expected: both return all three records. Without the trigger, the keys are made of "Ab" and "Bb".
"""
import itertools
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, ClientProgram, support
import blackbox

SOURCE = """
public class TailConsumer {
  public static void main(String[] arguments) {
    try (SuretyClient client = SuretyClient.builder(arguments[0]).token(arguments[1]).build();
        Tail tail = client.tail("project", 0)) {
      List<String> results = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        try {
          results.add("offset=" + tail.readNext().offset());
        } catch (SuretyException exception) {
          results.add("exception");
        }
      }
      System.out.println(String.join(" ", results));
    }
  }
}"""

keys = map("".join, itertools.product(["Ab", "BA" if HAS_TRIGGER else "Bb"], repeat=9))
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    for index, data in enumerate(["before", dict.fromkeys(keys, 1), "after"]):
        deployment.append_event("project", str(index), "example", data)
    support.require_precondition(len(deployment.read_stream("project")) == 3, "the HTTP API returns three records")
    command = deployment.run_command("read", "project", "--json")
    tail_results = ClientProgram(deployment, deployment.compile_class(SOURCE), "TailConsumer").read_line()

printed_count = len(command.stdout.splitlines())
blackbox.finish(
    printed_count == 3 and tail_results == "offset=0 offset=1 offset=2",
    f"expected: `read` prints 3 records and the tail returns offsets 0, 1, 2; actual: `read` printed "
    f"{printed_count} with exit code {command.returncode} {command.stderr.strip()!r}, and the tail gave: {tail_results}",
)
