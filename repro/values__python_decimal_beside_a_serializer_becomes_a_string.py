#!/usr/bin/env python3
"""A Python payload has `Decimal` amounts without a serializer of their own: in a dict whose keys have one, and in a
model with `exclude_if` and a computed field. Release 0.4.0 sends them as numbers.

Expected: the provider gets numbers. Without the trigger, the keys have no serializer, and no field is excluded.
"""
import sdks_support

SOURCE = """
import os
from datetime import date
from decimal import Decimal
from typing import Annotated
from pydantic import BaseModel, Field, PlainSerializer, computed_field
from surety import processor, run_worker

HAS_TRIGGER = bool(os.environ["HAS_TRIGGER"])
Day = Annotated[date, PlainSerializer(lambda it: it.isoformat(), when_used="json")] if HAS_TRIGGER else date

class Usage(BaseModel):
    amounts: dict[Day, Decimal]

class Charge(BaseModel):
    note: str | None = Field(None, exclude_if=lambda it: HAS_TRIGGER and it is None)
    price: Decimal

    @computed_field
    @property
    def total(self) -> Decimal:
        return self.price * 3

@processor(id="billing", start="earliest", event_types=["month.closed"])
async def billing(event, context):
    for payload in (Usage(amounts={date(2027, 1, 1): Decimal("1.5")}), Charge(price=Decimal("1.5"))):
        context.record_obligation(provider="payments", target="customer", payload=payload)

run_worker([billing])
"""

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(HAS_TRIGGER="true" if sdks_support.HAS_TRIGGER else ""):
        error = cluster.process_event("project-1", "billing", "month.closed")
        sdks_support.require_precondition(not error, f"the obligations are recorded: {error}")
    usage, charge = cluster.list_effects("project-1")
amounts = [usage["amounts"]["2027-01-01"], charge["price"], charge["total"]]
sdks_support.finish_check(amounts == [1.5, 1.5, 4.5], f"expected the numbers [1.5, 1.5, 4.5], actual {amounts}")
