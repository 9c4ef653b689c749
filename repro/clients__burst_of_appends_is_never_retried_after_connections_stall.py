#!/usr/bin/env python3
"""Appends with over 6 MiB in flight are never retried if their connections stall, although a new connection works.

docs/reference/java-client.md: "A request that fails or times out is sent again". The timeouts are a fifth of the defaults.

1. After one append through a proxy, a client appends 40 events of 900 kB to as many streams.
2. The connections that are open in the first 1.5 s of that forward nothing more, as with a load balancer's frozen backend.

Expected: every append succeeds by a retry. Without the trigger, the events have 1 kB.
"""
import contextlib
import socket
import threading
import time

import clients_support
import support

PROXY_PORT = support.API_PORT + 10
SOURCE = """
public class Producer {
  public static void main(String[] arguments) {
    var client = SuretyClient.builder(arguments[2]).token(arguments[1]).discoverLeaders(false)
        .requestTimeout(Duration.ofSeconds(2)).retryTimeout(Duration.ofSeconds(12)).build();
    String data = "x".repeat(Integer.parseInt(arguments[3]));
    List<NewEvent> events = Collections.nCopies(40, NewEvent.of("1", "noted", data));
    client.append("first", NewEvent.of("1", "noted", ""));
    List<java.util.concurrent.CompletableFuture<Boolean>> failures = new ArrayList<>();
    for (NewEvent event : events) {
      failures.add(client.appendAsync("project-" + failures.size(), event).handle((offset, error) -> error != null));
    }
    System.out.println(failures.stream().filter(failure -> failure.join()).count());
  }
}"""
stall_end_time = None


def copy_bytes(source: socket.socket, target: socket.socket, open_time: float) -> None:
    global stall_end_time
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if b"project-" in data:
                stall_end_time = stall_end_time or time.monotonic() + 1.5
            if not stall_end_time or open_time > stall_end_time:
                target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for source, target in ((client, node), (node, client)):
            threading.Thread(target=copy_bytes, args=(source, target, time.monotonic()), daemon=True).start()


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    listener = socket.create_server(("127.0.0.1", PROXY_PORT), backlog=1024)
    threading.Thread(target=serve_proxy, args=(listener,), daemon=True).start()
    program = clients_support.ClientProgram(
        deployment,
        deployment.compile_class(SOURCE),
        "Producer",
        f"http://127.0.0.1:{PROXY_PORT}",
        "900000" if clients_support.HAS_TRIGGER else "1000",
    )
    failure_count = int(program.read_line(120))
support.report_failures(
    [f"expected 0 of 40 appends to fail, actual {failure_count}"] * (failure_count > 0), "every append succeeded"
)
