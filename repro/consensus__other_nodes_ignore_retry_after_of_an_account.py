#!/usr/bin/env python3
"""The Retry-After of an account without a configured limit pauses only the node that received it.

1. Three nodes run. A provider with `throttle_scope: account` answers one call of an account with 429 and
   Retry-After: 600. It answers every later call of that account in the same way, after 200 ms.
2. Five seconds later, 30 other streams each request 20 effects for that account.

Expected: no further call, because throttling pauses the scope for Retry-After.
Without the trigger, the provider has `per_account: {rate_limit: 1000/s}`.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

STREAMS = [f"project-{index}" for index in range(30)]
SOURCE = """
@ProcessorSpec(id = "poster", start = StartPosition.EARLIEST, eventTypes = "posts.requested")
public class Poster implements Processor {
  public void process(Event event, ProcessorContext context) {
    for (int index = 0; index < event.data().asInt(); index++) {
      context.recordObligation(Obligation.of("chat", "channel-" + index, Map.of()).withAccount("acme"));
    }
  }
}
"""


def create_response(request):
    time.sleep(0.2)
    return support.encode_response(429, b"{}", b"Retry-After: 600\r\n")


def has_leaders_everywhere():
    return all(node["leader_count"] for node in deployment.request_json("/v1/cluster")["nodes"])


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    limits = {} if consensus.HAS_TRIGGER else {"per_account": {"rate_limit": "1000/s"}}
    deployment.start_nodes({"chat": provider.get_configuration(throttle_scope="account", **limits)}, 3)
    deployment.start_worker(deployment.compile_class(SOURCE))
    support.require_precondition(support.wait_until(has_leaders_everywhere, 60), "every node leads a partition")
    deployment.append_event("first", "request", "posts.requested", 1)
    support.require_precondition(support.wait_until(lambda: provider.requests, 60), "the first call is sent")
    time.sleep(5)
    with ThreadPoolExecutor(len(STREAMS)) as pool:
        list(pool.map(lambda stream: deployment.append_event(stream, "request", "posts.requested", 20), STREAMS))
    support.require_precondition(
        support.wait_until(lambda: all(consensus.list_obligations(deployment, stream) for stream in STREAMS), 60),
        "the obligations are recorded",
    )
    time.sleep(3)
blackbox.finish(
    len(provider.requests) == 1, f"expected: 0 calls within Retry-After; actual: {len(provider.requests) - 1}"
)
