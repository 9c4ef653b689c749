#!/usr/bin/env python3
"""The retries of one stream's rejected targets keep pausing a provider, so other streams get a fraction of its rate.

1. A provider has a rate_limit of 200/s. It answers 404 for 100 targets of one stream, such as deleted channels.
2. Forty other streams each request 100 effects, which the provider accepts after 300 ms.

Expected: the other streams get at least half of the rate, because retries get a tenth, and failures in one stream slow
only that stream. Without the trigger, the provider answers 400 for those targets.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

RATE_PER_S, DURATION_S = 200, 15
SOURCE = """
@ProcessorSpec(id = "poster", start = StartPosition.EARLIEST, eventTypes = "posts.requested")
public class Poster implements Processor {
  public void process(Event event, ProcessorContext context) {
    for (int index = 0; index < 100; index++) {
      context.recordObligation(Obligation.of("chat", event.id() + "-" + index, Map.of()));
    }
  }
}
"""


def create_response(request):
    if json.loads(request.body)["stream"] == "deleted":
        return support.encode_response(404 if consensus.HAS_TRIGGER else 400, b"{}")
    time.sleep(0.3)
    return provider.apply_effect(request)


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    deployment.start_nodes({"chat": provider.get_configuration(rate_limit=f"{RATE_PER_S}/s")})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in ["deleted", *(f"project-{index}" for index in range(40))]:
        deployment.append_event(stream, stream, "posts.requested")
    support.require_precondition(support.wait_until(lambda: len(provider.effects) > 100, 90), "effects happen")
    first_count = len(provider.effects)
    time.sleep(DURATION_S)
    rate_per_s = (len(provider.effects) - first_count) / DURATION_S
blackbox.finish(
    rate_per_s >= RATE_PER_S / 2, f"expected: at least {RATE_PER_S / 2:.0f} effects/s; actual: {rate_per_s:.0f}"
)
