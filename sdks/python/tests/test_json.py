import dataclasses
import random
import uuid
from collections import defaultdict, deque
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from enum import StrEnum
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Generic, TypeVar
from zoneinfo import ZoneInfo

import pytest
from pydantic import (
    AnyUrl,
    Base64Bytes,
    BaseModel,
    ConfigDict,
    Field,
    PlainSerializer,
    RootModel,
    SecretStr,
    SerializeAsAny,
    WrapSerializer,
    computed_field,
    create_model,
    field_serializer,
    model_serializer,
    model_validator,
)
from pydantic.alias_generators import to_camel
from typing_extensions import TypedDict

from surety import ProcessorContext, StateKey, format_json, parse_json
from surety._json import format_payload
from surety.client import NewEvent
from surety.client._records import format_event

PRICE = Decimal("1234567890123456.78")
BERLIN_TIME = datetime(2031, 3, 1, 9, tzinfo=ZoneInfo("Europe/Berlin"))
T = TypeVar("T")


class Line(BaseModel):
    unit_price: Decimal = Field(alias="unitPrice")
    count: int
    sold_at: datetime


class Open(BaseModel):
    model_config = ConfigDict(extra="allow")


@dataclasses.dataclass
class Total:
    amount: Decimal


@dataclasses.dataclass
class TaxedTotal(Total):
    tax: int


def decode_value(value_type, text):
    return StateKey("key", value_type).decode_value(text.encode())


def test_a_number_of_any_shape_is_read_exactly_or_refused():
    generator = random.Random(42)
    for _ in range(20_000):
        digits = str(generator.randrange(1, 10 ** generator.randint(1, 24)))
        point = generator.randint(1, len(digits))
        exponent = generator.choice(["", "", f"e{generator.randint(-30, 30)}", f"E+{generator.randint(0, 400)}"])
        text = generator.choice(["", "-"]) + f"{digits[:point]}.{digits[point:]}".rstrip(".") + exponent
        assert decode_value(list[Decimal], f"[{text}]") == [Decimal(text)]
        assert Decimal(format_json(parse_json(text)).decode()) == Decimal(text)
        for value_type in (int, float, Any):
            try:
                value = decode_value(value_type, text)
            except ValueError:
                assert value_type is not Any
            else:
                assert Decimal(str(value)) == Decimal(text), value_type


@pytest.mark.parametrize("text", ["9007199254740993", "1234567890123456.78", "1e400", "1e-400"])
def test_a_float_field_refuses_what_it_would_round(text):
    with pytest.raises(ValueError, match=r'state "key"'):
        decode_value(dict[str, float], f'{{"a":{text}}}')


def test_a_model_is_written_with_its_aliases_and_with_decimals_as_numbers():
    line = Line(unitPrice=PRICE, count=2**70, sold_at=datetime(2030, 1, 1, tzinfo=UTC))
    expected = b'{"unitPrice":1234567890123456.78,"count":%d,"sold_at":"2030-01-01T00:00:00Z"}' % 2**70
    assert StateKey("line", Line).encode_value(line) == expected
    assert format_json({"lines": [line]}) == b'{"lines":[%b]}' % expected


@pytest.mark.parametrize(
    ("value_type", "value", "expected"),
    [
        (Total, Total(PRICE), '{"amount":1234567890123456.78}'),
        (Open, Open(amount=PRICE), '{"amount":1234567890123456.78}'),
        (dict, {"amount": PRICE}, '{"amount":1234567890123456.78}'),
        (list, [PRICE], "[1234567890123456.78]"),
        (Annotated[Decimal, PlainSerializer(str)], PRICE, '"1234567890123456.78"'),
        (Decimal | None, None, "null"),
    ],
)
def test_a_decimal_is_written_as_its_type_declares(value_type, value, expected):
    assert StateKey("key", value_type).encode_value(value).decode() == expected


@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (float | None, float("nan")),
        (float, float("inf")),
        (float, 2**53 + 1),
        (int, 1.5),
        (int, None),
        (str, "\ud83d" + "\ude00"),
        (Any, datetime(2030, 1, 1, tzinfo=UTC)),
        (dict, {1: "one"}),
        (Total, TaxedTotal(PRICE, 1)),
    ],
)
def test_a_value_that_would_not_come_back_equal_is_refused(value_type, value):
    with pytest.raises(ValueError, match='state "key"'):
        StateKey("key", value_type).encode_value(value)


@pytest.mark.parametrize("value", [float("nan"), Decimal("Infinity"), Open(amount=float("inf")), object(), iter([1])])
def test_a_payload_without_json_is_refused(value):
    with pytest.raises((ValueError, TypeError)):
        format_json([value])


@dataclasses.dataclass
class Bill:
    cents: int

    def __post_init__(self):
        self.is_charged = False

    @cached_property
    def dollars(self):
        return self.cents / 100


@dataclasses.dataclass(slots=True)
class Attempt:
    count: int = dataclasses.field(default=0, compare=False, init=False)

    def __post_init__(self):
        self.count = 0


class Charge(BaseModel, frozen=True):
    cents: int


class DiscountedCharge(Charge):
    discount_cents: int


class Refund(Charge):
    pass


class Box(BaseModel, Generic[T]):
    item: T


class Color(StrEnum):
    RED = "red"


def change_value(value, **attributes):
    for name, attribute in attributes.items():
        setattr(value, name, attribute)
    return value


def wrap_value(field_type, value):
    return create_model("Wrapper", item=field_type)(item=value)


@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (Bill, change_value(Bill(1), is_charged=True)),
        (list[Attempt], [change_value(Attempt(), count=1)]),
        (datetime, BERLIN_TIME),
        (dict[datetime, int], {BERLIN_TIME: 1}),
        (deque[int], deque([1], maxlen=2)),
        (dict[str, Any], {"amount": Decimal("10.50")}),
    ],
)
def test_state_is_refused_if_its_copy_differs_in_what_equality_ignores(value_type, value):
    with pytest.raises(ValueError, match="would not be read back equal"):
        StateKey("key", value_type).encode_value(value)


@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (Bill, change_value(Bill(1), dollars=0.01)),
        (datetime, BERLIN_TIME.astimezone(timezone(timedelta(hours=1)))),
        (datetime, BERLIN_TIME.astimezone(ZoneInfo("UTC"))),
        (float, 1),
        (dict[str, int], defaultdict(int, {Color.RED: 1})),
        (tuple[uuid.UUID, Path, AnyUrl, Color], (uuid.uuid1(), Path("a/b"), AnyUrl("http://a/b"), Color.RED)),
        (set[Charge], {Charge(cents=1), Charge(cents=2)}),
        (Box[int], Box(item=1)),
        (RootModel[list[Decimal]], RootModel[list[Decimal]]([PRICE])),
        (dict[timedelta, timedelta], {timedelta(days=-800): timedelta(days=365)}),
        (str, "\ud83d"),
        (bytes, b"not Base64"),
    ],
)
def test_state_is_read_back_equal(value_type, value):
    key = StateKey("key", value_type)
    assert key.decode_value(key.encode_value(value)) == value
    assert b"Y" not in key.encode_value(value)


def emit_data(data):
    ProcessorContext({}, [], 0, "all").emit_event("type", data)


def send_data(data):
    ProcessorContext({}, [], 0, "all").send_event("stream", "type", data)


def set_timer_data(data):
    ProcessorContext({}, ["timer"], 0, "all").set_timer("timer", BERLIN_TIME, data)


def append_data(data):
    return format_event(NewEvent(id="1", type="type", data=data))


@pytest.mark.parametrize("write_data", [emit_data, send_data, set_timer_data, append_data])
@pytest.mark.parametrize(
    "data",
    [
        wrap_value(Charge, DiscountedCharge(cents=2, discount_cents=1)),
        {"orders": [wrap_value(list[Charge], [DiscountedCharge(cents=2, discount_cents=1)])]},
        wrap_value(Any, wrap_value(Charge, DiscountedCharge(cents=2, discount_cents=1))),
        wrap_value(Charge | Refund, Refund(cents=1)),
        wrap_value(SecretStr, "secret"),
        wrap_value(datetime, BERLIN_TIME),
        change_value(Bill(1), is_charged=True),
    ],
)
def test_data_that_would_not_come_back_equal_is_refused(write_data, data):
    with pytest.raises(ValueError, match="data: would not be read back equal"):
        write_data(data)


class Camel(BaseModel):
    model_config = ConfigDict(alias_generator=to_camel, validate_by_name=True, extra="forbid")
    taxed_total: TaxedTotal
    internal_note: str = Field("", exclude=True)
    short_name: str = Field(serialization_alias="name")

    @computed_field
    def double_amount(self) -> Decimal:
        return 2 * self.taxed_total.amount


class Flat(BaseModel):
    cents: int

    @model_serializer
    def format_model(self):
        return {"amount": Decimal(self.cents) / 100}


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        ({"at": BERLIN_TIME, "term": timedelta(days=366)}, '{"at":"2031-03-01T09:00:00+01:00","term":"P366D"}'),
        (wrap_value(Any, [Charge(cents=1), Decimal("1.50"), {1: 2}]), '{"item":[{"cents":1},1.50,{"1":2}]}'),
        (wrap_value(dict[str, Any], {"at": datetime(2030, 1, 1)}), '{"item":{"at":"2030-01-01T00:00:00"}}'),
        (
            Camel(taxed_total=TaxedTotal(Decimal("1.5"), 1), internal_note="a", short_name="b"),
            '{"taxedTotal":{"amount":1.5,"tax":1},"name":"b","doubleAmount":3.0}',
        ),
        (Flat(cents=150), '{"amount":1.5}'),
        (wrap_value(set[Charge], {Charge(cents=2), Charge(cents=1)}), '{"item":[{"cents":1},{"cents":2}]}'),
        ({"tags": set("hgfedcba"), "list": ["b", "a"]}, '{"tags":["a","b","c","d","e","f","g","h"],"list":["b","a"]}'),
    ],
)
def test_data_is_written_as_its_classes_declare_and_with_sorted_sets(data, expected):
    assert append_data(data).decode() == f'{{"id":"1","type":"type","data":{expected}}}'


TextAmount = Annotated[Decimal, PlainSerializer(str, when_used="json")]


class Fees(TypedDict):
    text: TextAmount
    number: Decimal


class Payment(BaseModel):
    amount: Decimal
    total: Total
    fees: Fees

    @field_serializer("amount", when_used="json")
    def format_amount(self, amount):
        return f"{amount:.2f}"


def test_a_json_serializer_decides_only_for_its_own_decimal():
    amount = Decimal("10.00")
    payment = Payment(amount=amount, total=Total(amount), fees={"text": amount, "number": amount})
    expected = b'{"amount":"10.00","total":{"amount":10.00},"fees":{"text":"10.00","number":10.00}}'
    assert format_json(payment) == StateKey("key", Payment).encode_value(payment) == expected
    assert StateKey("key", list[TextAmount]).encode_value([amount]) == b'["10.00"]'


def test_a_plain_serializer_of_any_or_of_a_model_decides_for_its_decimals():
    class Price(BaseModel):
        amount: Decimal

    class Quote(BaseModel):
        text: Annotated[Any, PlainSerializer(str, when_used="json")]
        number: Annotated[Any, PlainSerializer(lambda it: it, when_used="json")]
        formatted: Annotated[Price, PlainSerializer(lambda it: {"amount": str(it.amount)}, when_used="json")]
        unchanged: Annotated[Price, PlainSerializer(lambda it: it, when_used="json")]

    amount = Decimal("1.50")
    quote = Quote(text=amount, number=amount, formatted=Price(amount=amount), unchanged=Price(amount=amount))
    expected = b'{"text":"1.50","number":1.50,"formatted":{"amount":"1.50"},"unchanged":{"amount":1.50}}'
    assert format_json(quote) == format_payload(quote) == expected


def test_an_unpaired_surrogate_in_another_field_is_ignored():
    assert decode_value(Charge, r'{"cents":1,"preview":"\ud83d"}') == Charge(cents=1)


def test_the_environment_can_declare_the_encoding_of_bytes(monkeypatch):
    with pytest.raises(ValueError, match="SURETY_BYTES_ENCODING=utf8"):
        decode_value(bytes, '"YWJj"')
    monkeypatch.setenv("SURETY_BYTES_ENCODING", "utf8")
    assert decode_value(bytes, '"YWJj"') == b"YWJj"
    assert decode_value(Base64Bytes, '"YWJj"') == b"abc"


@pytest.mark.parametrize(("encoding", "expected"), [("utf8", b"YWJj"), ("base64", b"abc")])
def test_bytes_are_read_in_the_encoding_that_their_model_declares(encoding, expected):
    wallet_type = create_model("Wallet", __config__=ConfigDict(val_json_bytes=encoding), address=bytes)
    assert decode_value(wallet_type, '{"address":"YWJj"}').address == expected
    with pytest.raises(ValueError, match="val_json_bytes"):
        decode_value(create_model("Wallet", address=bytes), '{"address":"YWJj"}')


def test_a_payload_that_lacks_a_field_is_refused():
    payload = wrap_value(Charge, DiscountedCharge(cents=2, discount_cents=1))
    with pytest.raises(ValueError, match="discount_cents: is not written"):
        ProcessorContext({}, [], 0, "all").record_obligation(provider="p", target="t", payload=payload)


class Quote(BaseModel):
    note: str | None = Field(None, exclude_if=lambda it: it is None)
    prices: dict[Annotated[int, PlainSerializer(hex, when_used="json")], Decimal]
    price: Decimal

    @computed_field
    def total(self) -> Decimal:
        return 3 * self.price


class Webhook(BaseModel):
    charge: SerializeAsAny[Charge]

    @model_validator(mode="before")
    @classmethod
    def convert_webhook(cls, webhook):
        return {"charge": webhook["object"]}


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (Quote(prices={1: Decimal("1.5")}, price=Decimal("1.5")), '{"prices":{"0x1":1.5},"price":1.5,"total":4.5}'),
        (Webhook(object=Charge(cents=1)), '{"charge":{"cents":1}}'),
        (wrap_value(SerializeAsAny[Charge], Refund(cents=1)), '{"item":{"cents":1}}'),
        (
            wrap_value(Annotated[Charge, PlainSerializer(lambda _: {}, when_used="json")], Charge(cents=1)),
            '{"item":{}}',
        ),
        ({1, 2, 10}, "[1,2,10]"),
    ],
)
def test_complete_data_keeps_the_json_of_earlier_releases(data, expected):
    assert append_data(data).decode() == f'{{"id":"1","type":"type","data":{expected}}}'


@pytest.mark.parametrize("when_used", ["always", "json"])
def test_a_wrap_serializer_decides_only_for_the_decimals_that_it_formats(when_used):
    class Bill(BaseModel):
        amount: Decimal
        model_text: Decimal
        field_text: Annotated[Decimal, WrapSerializer(lambda it, _: str(it), when_used=when_used)]
        fees: list[Decimal]
        total: Total
        parent: "Bill | None" = None

        @field_serializer("fees", mode="wrap", when_used=when_used)
        def format_fees(self, fees, serialize, info):
            return serialize(fees)

        @model_serializer(mode="wrap", when_used=when_used)
        def omit_none(self, serialize):
            members = {name: it for name, it in serialize(self).items() if it is not None}
            return members | {"model_text": str(self.model_text)}

    amount = Decimal("1.50")
    bill = Bill(amount=amount, model_text=amount, field_text=amount, fees=[amount], total=Total(amount))
    expected = b'{"amount":1.50,"model_text":"1.50","field_text":"1.50","fees":[1.50],"total":{"amount":1.50}}'
    assert format_payload(bill) == format_json(bill) == StateKey("key", Bill).encode_value(bill) == expected
    assert format_payload(bill.model_copy(update={"parent": bill})) == b'%b,"parent":%b}' % (expected[:-1], expected)


@pytest.mark.parametrize("when_used", ["always", "json"])
def test_a_wrap_serializer_does_not_hide_the_fields_of_a_subclass(when_used):
    class DiscountedCharge(Charge):
        discount_cents: int

    class Bill(BaseModel):
        item: Charge
        note: str | None = None

        @model_serializer(mode="wrap", when_used=when_used)
        def omit_none(self, serialize):
            return {name: it for name, it in serialize(self).items() if it is not None}

    field_type = Annotated[Charge, WrapSerializer(lambda it, serialize: serialize(it), when_used=when_used)]
    for create_payload in (lambda it: Bill(item=it), lambda it: wrap_value(field_type, it)):
        assert format_payload(create_payload(Charge(cents=1))) == b'{"item":{"cents":1}}'
        with pytest.raises(ValueError, match=r"DiscountedCharge\.discount_cents: is not written"):
            format_payload(create_payload(DiscountedCharge(cents=2, discount_cents=1)))
