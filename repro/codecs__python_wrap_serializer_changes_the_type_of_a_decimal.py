#!/usr/bin/env python3
"""Two Python payloads have serializers in wrap mode with when_used="json". One would omit None fields, and leaves its
Decimal alone, which release 0.4.0 sends as the number 1.50. The other formats its Decimal as the string "1.50".

Expected: the provider gets a number and a string. Without the trigger, the serializers have when_used="always".
"""
import sdks_support

SOURCE = """
import os
from decimal import Decimal
from pydantic import BaseModel, field_serializer, model_serializer
from surety import processor, run_worker

class Charge(BaseModel):
    amount: Decimal
    note: str | None = None

    @model_serializer(mode="wrap", when_used=os.environ["WHEN_USED"])
    def omit_none(self, serialize):
        return {name: value for name, value in serialize(self).items() if value is not None}

class Refund(BaseModel):
    amount: Decimal

    @field_serializer("amount", mode="wrap", when_used=os.environ["WHEN_USED"])
    def format_amount(self, amount, serialize):
        return f"{amount:.2f}"

@processor(id="billing", start="earliest", event_types=["month.closed"])
async def billing(event, context):
    for payload in (Charge(amount=Decimal("1.50"), note="March"), Refund(amount=Decimal("1.50"))):
        context.record_obligation(provider="payments", target="customer", payload=payload)

run_worker([billing])
"""
EXPECTED_EFFECTS = [{"amount": 1.5, "note": "March"}, {"amount": "1.50"}]

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(WHEN_USED="json" if sdks_support.HAS_TRIGGER else "always"):
        error = cluster.process_event("project-1", "billing", "month.closed")
        sdks_support.require_precondition(not error, f"the obligations are recorded: {error}")
    effects = cluster.list_effects("project-1")
sdks_support.finish_check(effects == EXPECTED_EFFECTS, f"expected {EXPECTED_EFFECTS}, actual {effects}")
