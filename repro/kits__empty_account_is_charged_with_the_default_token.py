#!/usr/bin/env python3
"""A provider has its own token, and one for the account "acme". A processor charges each invoice to the account that
the event names. One event names the account "", as from an empty column.

Expected: in every language, that event fails or its obligation waits, and no call uses the provider's own token.
Without the trigger, the event names the unlisted account "initech".
"""
import json
import time

import sdks_support
import support

SOURCES = {
    "java": """
@ProcessorSpec(id = "java", start = StartPosition.EARLIEST, eventTypes = "java")
public class Billing implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", 4200).withAccount(event.dataAs(String.class)));
  }
}""",
    "python": """
from surety import processor, run_worker

@processor(id="python", start="earliest", event_types=["python"])
async def billing(event, context):
    context.record_obligation(provider="payments", target="customer", payload=4200, account=event.parse_data(str))

run_worker([billing])
""",
    "typescript": """
import { defineProcessor, runWorker } from '@surety/sdk';
import { z } from 'zod';

await runWorker([defineProcessor({
  id: 'typescript', start: 'earliest', eventTypes: ['typescript'],
  process(event, context) {
    const account = event.parseData(z.string());
    context.recordObligation({ provider: 'payments', target: 'customer', payload: 4200, account });
  },
})]);
""",
}


def list_streams(token: str) -> list[str]:
    requests = list(cluster.provider.requests)
    return sorted({json.loads(it.body)["stream"] for it in requests if it.authorization == f"Bearer {token}"})


with sdks_support.create_cluster() as cluster:
    deployment = cluster.deployment
    references = {}
    for name in ("platform", "acme"):
        (deployment.directory / name).write_text(f"token-of-{name}")
        references[name] = f"file:{deployment.directory / name}"
    provider = cluster.provider.get_configuration(
        token=references["platform"], accounts={"acme": {"token": references["acme"]}}
    )
    support.stop_process(deployment.nodes[0]["child"])
    deployment.start_nodes({"payments": provider})
    for language, source in SOURCES.items():
        sdks_support.Project(cluster, language, source).start_worker()
        cluster.process_event(f"{language}-1", language, language, "" if sdks_support.HAS_TRIGGER else "initech")
        cluster.process_event(f"{language}-2", language, language, "acme")
    support.require_precondition(
        support.wait_until(lambda: len(list_streams("token-of-acme")) == len(SOURCES), 30), "acme is charged"
    )
    time.sleep(2)
    streams = list_streams("token-of-platform")
sdks_support.finish_check(not streams, f"expected no charge with the provider's own token, actual those of {streams}")
