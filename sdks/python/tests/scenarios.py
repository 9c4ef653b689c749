"""Scenarios that run both in the test kit and on real nodes."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from pydantic import BaseModel

from surety import OUTCOME_EVENT_TYPE, Expired, Failed, Fulfilled, Processor, StateKey, processor
from surety.testing import Applied, Declined, Reply


@dataclass
class Append:
    """At most one chain of work follows it, so the order of the stream's events is fixed."""

    name: str
    data: object = None
    reply: Reply | None = None


@dataclass
class Scenario:
    # Of the processor and the stream, and the prefix of its event types.
    id: str
    steps: list[Processor | Append]
    # The stream's event types, without their prefixes.
    expected_types: str
    expected_state: dict


class Amount(BaseModel):
    units: int
    price: Decimal


class OldInvoice(BaseModel):
    number: int


class Invoice(OldInvoice):
    paid: bool = True


LOG = StateKey("log", list[str])
AMOUNT = StateKey("amount", Amount)
DOLLARS, CENTS, DOUBLED = (StateKey(name, int) for name in ("dollars", "cents", "doubled"))
DATA = Amount(units=2**63 - 1, price=Decimal("1234567890123456.78"))


def append_log(context, entry):
    context.set(LOG, [*context.get(LOG, []), entry])


@processor(id="charges", start="earliest", event_types=["charges.*", OUTCOME_EVENT_TYPE])
async def charges(event, context):
    if event.stream != "charges":
        return
    obligation = {"provider": "payments", "target": "customer", "payload": event.data, "tag": event.id}
    match event.outcome or event.type:
        case Fulfilled(result=detail) | Expired(cause=detail) | Failed(code=detail):
            append_log(context, f"{event.outcome.obligation.tag} {detail}")
        case "charges.pay":
            context.set(AMOUNT, event.parse_data(Amount))
            context.record_obligation(**obligation)
        case "charges.decline":
            context.record_obligation(**obligation | {"target": "declined"})
        case "charges.expire":
            context.record_obligation(**obligation, ttl=timedelta(0))
        case "charges.schedule":
            context.record_obligation(**obligation, supersede_key="later", not_before=datetime(2100, 1, 1, tzinfo=UTC))
        case _:
            context.cancel_obligation("later")


@processor(id="timers", start="earliest", event_types=["timers.*"], timer_names=["reminder/*"])
async def timers(event, context):
    if event.timer:
        append_log(context, event.timer.name)
        context.emit_event("timers.reminded", event.timer.data)
    elif event.type == "timers.set":
        due_at = event.time + timedelta(milliseconds=100)
        context.set_timer("reminder/cancelled", due_at)
        context.set_timer("reminder/kept", due_at, event.data)
        context.cancel_timer("reminder/cancelled")
    else:
        context.set(AMOUNT, event.parse_data(Amount))


def create_counter(key, factor, version, **declarations):
    async def add_amount(event, context):
        context.set(key, context.get(key, 0) + factor * event.parse_data(int))
        context.emit_event("counted", context.get(key))

    declarations |= {"event_types": ["formats.*"], "version": version, "state_version": version}
    return Processor(id="formats", start="earliest", process=add_amount, **declarations)


async def convert_dollars(context):
    context.set(CENTS, context.get(DOLLARS, 0) * 100)
    context.remove(DOLLARS)


def create_invoicer(version, invoice_type, **declarations):
    async def set_invoice(event, context):
        context.set(StateKey("invoice", invoice_type, **declarations), invoice_type(number=event.data))

    return Processor(id="rollback", start="earliest", event_types=["rollback.*"], version=version, process=set_invoice)


@processor(id="failures", start="earliest", event_types=["failures.*"])
async def failures(event, context):
    append_log(context, event.id)
    context.record_obligation(provider=event.data, target="customer", payload=None)


SCENARIOS = [
    Scenario(
        "charges",
        [
            charges,
            Append("pay", DATA, Applied({"id": 1})),
            Append("decline", reply=Declined("no funds", "insufficient_funds")),
            Append("expire"),
            Append("schedule"),
            Append("cancel"),
        ],
        "pay recorded settled decline recorded settled expire recorded settled schedule recorded cancel settled",
        {AMOUNT: DATA, LOG: ["1 {'id': 1}", "2 insufficient_funds", "3 deadline", "4 cancelled"]},
    ),
    Scenario("timers", [timers, Append("set", DATA)], "set fired reminded", {LOG: ["reminder/kept"], AMOUNT: DATA}),
    Scenario(
        "formats",
        [
            create_counter(DOLLARS, 1, 1),
            Append("add", 3),
            create_counter(CENTS, 100, 2, on_state_version_change="migrate", migrate_state=convert_dollars),
            Append("add", 4),
            create_counter(DOUBLED, 2, 3, on_state_version_change="rebuild"),
            Append("add", 5),
        ],
        "add counted add counted add counted",
        {DOLLARS: None, CENTS: None, DOUBLED: 24},
    ),
    Scenario(
        "rollback",
        [
            create_invoicer(2, Invoice),
            Append("set", 7),
            create_invoicer(3, OldInvoice),
            Append("set", 8),
            create_invoicer(4, OldInvoice, stable_identity=True),
        ],
        "set set parked",
        {StateKey("invoice", dict): {"number": 8, "paid": True}},
    ),
    Scenario(
        "failures",
        [failures, Append("record", "misspelled"), Append("record", "payments")],
        "record parked record",
        {LOG: None},
    ),
]
