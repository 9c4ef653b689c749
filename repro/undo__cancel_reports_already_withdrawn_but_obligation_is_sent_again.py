#!/usr/bin/env python3
"""A bulk cancel reports `already_withdrawn` ("it only waits for the provider's proof") for a charge that is then sent again.

Steps, on one node, with a provider that has only idempotency keys, and the default overdue policy:
1. "billing" records a charge with a TTL of 8 s. The provider closes the connection of each request, without an effect.
2. The provider is paused. The TTL passes.
3. `surety processors cancel-obligations billing` refuses the charge.
4. The provider is resumed, and now applies requests.

Expected: the refusal is `too_late`, which tells the operator that the charge can still happen, or else no further
request is sent. Without the trigger, the charge has no TTL.
"""
import time

import undo_support
from undo_support import support

STREAM = "project-1"
TTL = ".withTtl(Duration.ofSeconds(8))" if undo_support.HAS_TRIGGER else ""
PROCESS = f'context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 500)){TTL});'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = lambda request: None
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    support.require_precondition(support.wait_until(lambda: provider.requests, 8), "a request is sent within the TTL")
    deployment.request_json("/v1/providers/payments/pause", {})
    time.sleep(10)
    item, _ = undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing")
    print("single cancel:", deployment.run_command("obligations", "cancel", item["obligation_id"]).stderr.strip())
    request_count = len(provider.requests)
    provider.create_response = provider.apply_effect
    deployment.request_json("/v1/providers/payments/resume", {})
    support.wait_until(lambda: provider.effects, 30)
    actual = (item["refusal"], len(provider.requests) - request_count, len(provider.effects))

support.blackbox.finish(
    actual[0] == "too_late" or actual[1] == 0,
    f"(refusal, later requests, effects): expected 'too_late' or no later request, actual {actual}",
)
