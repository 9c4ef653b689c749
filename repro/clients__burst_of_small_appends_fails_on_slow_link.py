#!/usr/bin/env python3
"""A client appends 250 events of 30 kB to as many streams, over a working link of 600 kB/s that all connections share.

The timeouts are a quarter and a third of the defaults (2.5 s and 20 s), and the link carries the events in 12.5 s.
Expected: every append succeeds, since the transfer fits `retryTimeout`. Without the trigger, 10 appends are in flight.
"""
import contextlib
import socket
import threading
import time

import clients_support
import support

PROXY_PORT = support.API_PORT + 10
BYTES_PER_SECOND = 600_000
SOURCE = """
public class Producer {
  public static void main(String[] arguments) {
    var client = SuretyClient.builder(arguments[2]).token(arguments[1]).discoverLeaders(false)
        .requestTimeout(Duration.ofMillis(2500)).retryTimeout(Duration.ofSeconds(20)).build();
    var permits = new java.util.concurrent.Semaphore(Integer.parseInt(arguments[3]));
    List<java.util.concurrent.CompletableFuture<Boolean>> failures = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      permits.acquireUninterruptibly();
      failures.add(client.appendAsync("project-" + index, NewEvent.of("1", "noted", "x".repeat(30_000)))
          .whenComplete((offset, error) -> permits.release()).handle((offset, error) -> error != null));
    }
    System.out.println(failures.stream().filter(failure -> failure.join()).count());
  }
}"""
link_lock = threading.Lock()
link_free_time = 0.0


def copy_bytes(source: socket.socket, target: socket.socket, is_throttled: bool) -> None:
    global link_free_time
    with contextlib.suppress(OSError):
        while data := source.recv(2900):
            if is_throttled:
                with link_lock:
                    link_free_time = end_time = max(link_free_time, time.monotonic()) + len(data) / BYTES_PER_SECOND
                time.sleep(max(0.0, end_time - time.monotonic()))
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", support.API_PORT))
        for arguments in ((client, node, True), (node, client, False)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    listener = socket.create_server(("127.0.0.1", PROXY_PORT), backlog=1024)
    threading.Thread(target=serve_proxy, args=(listener,), daemon=True).start()
    program = clients_support.ClientProgram(
        deployment,
        deployment.compile_class(SOURCE),
        "Producer",
        f"http://127.0.0.1:{PROXY_PORT}",
        "250" if clients_support.HAS_TRIGGER else "10",
    )
    failure_count = int(program.read_line(120))
support.report_failures(
    [f"expected 0 of 250 appends to fail, actual {failure_count}"] * (failure_count > 0), "every append succeeded"
)
