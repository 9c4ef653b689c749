#!/usr/bin/env python3
"""A Python payload omits its None fields with a model serializer in wrap mode. One field is declared as a base class
and holds a subclass, which adds the discount.

Expected: the provider gets the discount, or the event fails. Without the trigger, the model has no serializer.
"""
import sdks_support

SOURCE = """
import os
from pydantic import BaseModel, model_serializer
from surety import processor, run_worker

class Line(BaseModel):
    cents: int

class DiscountedLine(Line):
    discount_cents: int

class Charge(BaseModel):
    line: Line
    note: str | None = None

    if os.environ["HAS_TRIGGER"]:
        @model_serializer(mode="wrap")
        def omit_none(self, serialize):
            return {name: value for name, value in serialize(self).items() if value is not None}

@processor(id="billing", start="earliest", event_types=["month.closed"])
async def billing(event, context):
    charge = Charge(line=DiscountedLine(cents=4200, discount_cents=1000))
    context.record_obligation(provider="payments", target="customer", payload=charge)

run_worker([billing])
"""

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(HAS_TRIGGER="true" if sdks_support.HAS_TRIGGER else ""):
        error = cluster.process_event("project-1", "billing", "month.closed")
    effects = cluster.list_effects("project-1")
sdks_support.finish_check(
    [effect["line"].get("discount_cents") for effect in effects] == ([] if error else [1000]),
    f"expected discount_cents=1000 or a failed event, actual effects={effects}, error={error}",
)
