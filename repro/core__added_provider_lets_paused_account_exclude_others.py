#!/usr/bin/env python3
"""After a provider is added, the backlog of a paused account stops every other account's calls in its partition.

1. A node with a heap of 256 MiB has one provider. Its account "paused" is paused, with 9,000 lanes in one stream.
2. `providers apply` adds a second provider, which nothing uses.
3. 60 other streams each record one obligation for the account "active".

Expected: all 60 are sent. Without the trigger, the second provider is configured from the start.
"""
import os
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

STREAM_COUNT = 60

scenario.prepare_check()
provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
with scenario.create_deployment() as deployment:
    deployment.command_prefixes["node-1"] = [
        "env",
        f"SURETY_JAVA_OPTS={os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx256m",
    ]
    mail = provider.get_configuration({"key_retention": "24h"}, accounts={"paused": {}, "active": {}})
    providers = {"mail": mail, "unused": provider.get_configuration({"key_retention": "24h"})}
    effects_support.start_deployment(deployment, {"mail": mail} if scenario.HAS_TRIGGER else providers)
    deployment.request_json("/v1/providers/mail/accounts/paused/pause", {})
    effects = [{"provider": "mail", "account": "paused", "target": f"customer-{index}"} for index in range(9000)]
    deployment.append_events("campaign", [{"id": "1", "type": "options.requested", "data": {"effects": effects}}])
    deployment.wait_until_processed("campaign")
    support.require_precondition(deployment.apply_providers(providers).returncode == 0, "the providers are applied")
    streams = {f"project-{index}" for index in range(STREAM_COUNT)}
    for stream in streams:
        deployment.append_events(stream, [effects_support.create_event("1", "mail", account="active")])
    for stream in streams:
        deployment.wait_until_processed(stream)
    support.wait_until(lambda: len(provider.calls) >= STREAM_COUNT, 40)
    unsent_streams = streams - {call.body["stream"] for call in provider.calls}
    reasons = [effects_support.list_obligations(deployment, stream)[0]["waiting_reason"] for stream in unsent_streams]
scenario.finish_check(not reasons, f"expected no unsent obligation after 40 s; actual waiting reasons: {reasons}", {})
