import dataclasses
import random
from datetime import UTC, datetime
from decimal import Decimal
from typing import Annotated, Any

import pytest
from pydantic import BaseModel, ConfigDict, Field, PlainSerializer

from surety import StateKey, format_json, parse_json

PRICE = Decimal("1234567890123456.78")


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
        (str, "\ud800"),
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
