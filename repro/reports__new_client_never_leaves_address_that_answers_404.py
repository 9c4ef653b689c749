#!/usr/bin/env python3
"""One node of three is gone, and its address answers every request with a plain-text 404.

A reverse proxy without a backend does that, and so does another service that got the address. After the two other
nodes have taken over every partition, a Java client starts with all three URLs and default settings. It appends to
24 streams once a second for 30 s. `surety append` is run once with the same URLs.

Expected: the last round has 24 acknowledged appends, and the command exits with 0.
Without the trigger, the address refuses connections.
"""
import http.server
import pathlib
import subprocess
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

STREAM_COUNT = 24
ROUND_COUNT = 30
PRODUCER_SOURCE = """
public class Producer {
  public static void main(String[] arguments) throws Exception {
    var input = new Scanner(System.in);
    try (SuretyClient client = SuretyClient.builder(arguments[0].split(",")).token(arguments[1]).build()) {
      while (input.hasNextLine()) {
        String eventId = input.nextLine();
        int acknowledgedCount = 0;
        String lastError = "";
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
          try {
            client.append("project-" + index, NewEvent.of(eventId, "note.added", 1));
            acknowledgedCount++;
          } catch (SuretyException exception) {
            lastError = exception.getMessage();
          }
        }
        System.out.println(acknowledgedCount + " " + lastError);
        Thread.sleep(1000);
      }
    }
  }
}"""


class NotFoundHandler(support.blackbox.ProviderHandler):
    def do_GET(self) -> None:
        self.read_body()
        self.wfile.write(
            b"HTTP/1.1 404 Not Found\r\nContent-Type: text/plain\r\nContent-Length: 18\r\n\r\n404 page not found"
        )

    do_POST = do_GET


def run_round(producer: subprocess.Popen, event_id: str) -> tuple[int, str]:
    print(event_id, file=producer.stdin, flush=True)
    acknowledged_count, last_error = producer.stdout.readline().split(" ", 1)
    return int(acknowledged_count), last_error.strip()


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes({}, 3)
    connection_options = deployment.get_connection_options()
    deployment.stop_nodes([deployment.nodes.pop(0)])
    if scenario.HAS_TRIGGER:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", support.API_PORT), NotFoundHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    support.require_precondition(deployment.wait_until_ready(30), "the two other nodes are ready")
    class_path = f"{support.get_class_path()}:{deployment.compile_class(PRODUCER_SOURCE)}"
    producer = subprocess.Popen(
        [
            support.find_java_tool("java"),
            "-cp",
            class_path,
            "Producer",
            connection_options[1],
            deployment.token,
            str(STREAM_COUNT),
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    deployment.children.append(producer)
    rounds = [run_round(producer, f"event-{index}") for index in range(ROUND_COUNT)]
    print("acknowledged in each round:", [count for count, _ in rounds], rounds[-1][1])
    command = subprocess.run(
        [support.blackbox.LAUNCHER, "append", "project-0", *connection_options],
        input='{"id":"from-cli","type":"note.added"}',
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(command.stdout + command.stderr, end="")
expected, actual = (STREAM_COUNT, 0), (rounds[-1][0], command.returncode)
support.blackbox.finish(
    actual == expected, f"(acknowledged appends after 30 s, CLI exit code): expected {expected}, actual {actual}"
)
