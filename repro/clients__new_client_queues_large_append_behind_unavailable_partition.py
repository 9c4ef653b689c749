#!/usr/bin/env python3
"""Two of five nodes are killed. A new client has 24 events of 900 kB pending for streams whose partitions have no quorum.

It then appends 500 kB to a stream whose partition is available. Expected: that takes under 5 s, as with 0.2.0.
Without the trigger, the client has first completed a small append.
"""
import concurrent.futures
import time

import clients_support
import support

SOURCE = """
public class Producer {
  public static void main(String[] arguments) throws Exception {
    var client = SuretyClient.builder(arguments[0]).token(arguments[1]).discoverLeaders(false).build();
    if (Boolean.parseBoolean(arguments[2])) {
      client.append(arguments[3], NewEvent.of("warm-up", "noted", 1));
    }
    for (String stream : arguments[4].split(",")) {
      client.appendAsync(stream, NewEvent.of("1", "noted", "x".repeat(900_000)));
    }
    Thread.sleep(500);
    long startMs = System.currentTimeMillis();
    client.appendAsync(arguments[3], NewEvent.of("1", "noted", "x".repeat(500_000)))
        .thenApply(offset -> true).completeOnTimeout(false, 15, java.util.concurrent.TimeUnit.SECONDS).join();
    System.out.println(System.currentTimeMillis() - startMs);
  }
}"""


def is_available(stream: str) -> bool:
    return deployment.send_request(f"/v1/streams/{stream}/events")[0] == 200


with support.create_deployment() as deployment:
    deployment.start_nodes({}, 5)
    partitions = deployment.request_json("/v1/cluster")["partitions"]
    placements = [{replica["node"] for replica in partition["replicas"]} for partition in partitions]
    pairs = [(first, second) for index, first in enumerate(deployment.nodes) for second in deployment.nodes[:index]]
    # The metadata group keeps a majority: it has the first three nodes, or all five.
    killed = max(
        (pair for pair in pairs if pair[0]["name"] > "node-3"),
        key=lambda pair: sum({node["name"] for node in pair} <= placement for placement in placements),
    )
    for node in killed:
        node["child"].kill()
        deployment.nodes.remove(node)
    time.sleep(8)
    streams = [f"project-{index}" for index in range(150)]
    with concurrent.futures.ThreadPoolExecutor(75) as pool:
        availability = dict(zip(streams, pool.map(is_available, streams)))
    unavailable = [stream for stream in streams if not availability[stream]][:24]
    support.require_precondition(len(unavailable) == 24 and any(availability.values()), "only some partitions are down")
    program = clients_support.ClientProgram(
        deployment,
        deployment.compile_class(SOURCE),
        "Producer",
        str(not clients_support.HAS_TRIGGER),
        next(stream for stream in streams if availability[stream]),
        ",".join(unavailable),
    )
    elapsed_ms = int(program.read_line(100))
support.report_failures(
    [f"expected the append to an available partition within 5000 ms, actual {elapsed_ms} ms or more"]
    * (elapsed_ms >= 5000),
    f"the append took {elapsed_ms} ms",
)
