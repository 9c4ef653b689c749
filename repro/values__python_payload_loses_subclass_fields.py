#!/usr/bin/env python3
"""A Python obligation's payload is a model whose field is declared as `Charge`, and holds a `DiscountedCharge`.

Expected: the provider gets the discount, or the event fails. Without the trigger, the field declares the subclass.
"""
import sdks_support

SOURCE = """
import os
from pydantic import BaseModel
from surety import processor, run_worker

class Charge(BaseModel):
    cents: int

class DiscountedCharge(Charge):
    discount_cents: int

class Request(BaseModel):
    charge: Charge if os.environ["DECLARES_BASE"] else DiscountedCharge

@processor(id="billing", start="earliest", event_types=["order.placed"])
async def billing(event, context):
    request = Request(charge=DiscountedCharge(cents=1000, discount_cents=300))
    context.record_obligation(provider="payments", target="customer", payload=request)

run_worker([billing])
"""

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(DECLARES_BASE="true" if sdks_support.HAS_TRIGGER else ""):
        error = cluster.process_event("project-1", "billing", "order.placed")
    payloads = cluster.list_effects("project-1")
sdks_support.finish_check(
    payloads == ([] if error else [{"charge": {"cents": 1000, "discount_cents": 300}}]),
    f"expected a payload with discount_cents or a failed event, actual payloads={payloads}, error={error}",
)
