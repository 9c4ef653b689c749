"""Runs the cases that all SDKs share."""

import json
from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Literal

import pytest
from pydantic import Base64Bytes, BaseModel, ConfigDict, Field, TypeAdapter

from surety import MigrationContext, StateKey
from surety._host.state_cache import OutdatedValue, apply_changes
from surety._host.transaction import StateTransaction

CASES = json.loads((Path(__file__).parents[2] / "value-cases.json").read_text())


class Item(BaseModel, frozen=True):
    id: str
    count: int


class Address(BaseModel):
    city: str


class Invoice(BaseModel):
    id: int
    address: Address


class Ledger(BaseModel):
    open: list[Item]
    overdue: list[Item]


class Amount(BaseModel):
    cents: int


class Renamed(BaseModel):
    model_config = ConfigDict(validate_by_name=True)
    total: int = Field(validation_alias="cents")


class Open(BaseModel):
    status: Literal["open"]


class Overdue(BaseModel):
    status: Literal["overdue"]
    reminded: bool | None = Field(None, exclude_if=lambda it: it is None)


TYPES = {
    "item": Item,
    "invoice": Invoice,
    "ledger": Ledger,
    "amount": Amount,
    "renamed": Renamed,
    "variant": Annotated[Open | Overdue, Field(discriminator="status")],
    "list": list[Item],
    "set": set[Item],
    "map": dict[str, Item],
    "times": dict[datetime, int],
    "string": str,
    "boolean": bool,
    "integer": int,
    "decimal": Decimal,
    "double": float,
    "time": datetime,
    "offset_time": datetime,
    "day": date,
    "duration": timedelta,
    "bytes": Base64Bytes,
    "undeclared_bytes": bytes,
}


@pytest.mark.parametrize("case", [it for it in CASES["values"] if "python" not in it.get("skipped_by", ())], ids=str)
def test_a_value_of_any_sdk_is_read_exactly_or_refused(case):
    key = StateKey("k", TYPES[case["type"]])
    for text in case["written"].values():
        if "python" in case.get("refused_by", ()):
            with pytest.raises(ValueError, match='state "k"'):
                key.decode_value(text.encode())
        else:
            assert key.encode_value(key.decode_value(text.encode())).decode() == case["written"]["python"]


@pytest.mark.parametrize("case", CASES["unknown_fields"], ids=lambda it: it["name"])
def test_unknown_fields_are_kept_dropped_or_refused(case):
    if "failed_field" in case:
        with pytest.raises(ValueError, match=rf'the stored field "(.*\.)?{case["failed_field"]}"'):
            run_steps(case)
    else:
        assert sort_sets(case, run_steps(case)) == sort_sets(case, case["expected"])


def run_steps(case):
    """Returns the state after the steps."""
    value_class = OutdatedValue if "writer_version" in case else bytes
    state = {name: value_class(json.dumps(value).encode()) for name, value in case["stored"].items()}
    context = MigrationContext(state, "stream", 1) if case.get("is_migration") else StateTransaction(state)
    results = {}
    for step in case["steps"]:
        name = step.get("get") or step.get("set") or step["remove"]
        declarations = dict(case["keys"][name])
        value_type = TYPES[declarations.pop("type")]
        key = StateKey(name, value_type, **declarations)
        if "get" in step:
            results[name] = context.get(key)
        elif "set" in step:
            value = resolve_references(step["value"], results)
            is_reference = isinstance(step["value"], str)
            context.set(key, value if is_reference else TypeAdapter(value_type).validate_python(value))
        else:
            context.remove(key)
    return {name: json.loads(text) for name, text in apply_changes(state, context._finish_changes()).items()}


def resolve_references(value, results):
    if isinstance(value, dict):
        return {name: resolve_references(it, results) for name, it in value.items()}
    if isinstance(value, list):
        return [resolve_references(it, results) for it in value]
    if not isinstance(value, str) or not value.startswith("$"):
        return value
    part = results
    for step in value[1:].split("."):
        part = getattr(part, step) if isinstance(part, BaseModel) else part[int(step) if step.isdigit() else step]
    return part


def sort_sets(case, state):
    return {
        name: sorted(value, key=lambda it: it["id"]) if case["keys"][name]["type"] == "set" else value
        for name, value in state.items()
    }
