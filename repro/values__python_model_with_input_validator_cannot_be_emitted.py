#!/usr/bin/env python3
"""A Python processor converts a vendor's webhook with a model whose `model_validator(mode="before")` picks the nested
fields, and emits that model. Its JSON has every field. The class is only written in this form, and never read from it.

Expected: the event commits, as with release 0.4.0. Without the trigger, the validator raises ValueError for another
shape, and not KeyError.
"""
import sdks_support

SOURCE = """
import os
from pydantic import BaseModel, model_validator
from surety import processor, run_worker

class Payment(BaseModel):
    id: str
    cents: int

    @model_validator(mode="before")
    @classmethod
    def convert_webhook(cls, webhook):
        if os.environ["CHECKS_SHAPE"] and "object" not in webhook:
            raise ValueError("expected a webhook")
        return {"id": webhook["object"]["id"], "cents": webhook["object"]["amount"]}

@processor(id="webhooks", start="earliest", event_types=["webhook.received"])
async def webhooks(event, context):
    context.emit_event("payment.received", event.parse_data(Payment))

run_worker([webhooks])
"""

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(CHECKS_SHAPE="" if sdks_support.HAS_TRIGGER else "true"):
        webhook = {"object": {"id": "payment-1", "amount": 500}}
        error = cluster.process_event("project-1", "webhooks", "webhook.received", webhook)
    payments = cluster.deployment.read_data("project-1", "payment.received")
sdks_support.finish_check(
    payments == [{"id": "payment-1", "cents": 500}], f"expected one emitted payment, actual {payments}, error={error}"
)
