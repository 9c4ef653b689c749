"""JSON in which no number is rounded. pydantic alone reads a Decimal through a float, and writes it as a string."""

import json
import math
import os
import re
from collections import deque
from collections.abc import Iterator
from decimal import Decimal
from functools import cached_property, lru_cache
from typing import Any

from pydantic import TypeAdapter

_MAX_EXACT_INTEGER = 2**53
_NUMBER_SHAPES = bytes.maketrans(b"123456789.E]} \t\r\n", b"0000000000e,,,,,,")
_LONG_EXPONENT = re.compile(b"e00+,")
_SEQUENCE_TYPES = (list, tuple, set, frozenset, deque)
# The encoder cannot write raw text, so a Decimal passes through it as a string with this prefix.
_DECIMAL_MARKER = os.urandom(16).hex()
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]*)"')
_OPEN_SCHEMA_TYPES = ("decimal", "any", "is-instance", "function-after", "function-plain", "function-wrap", "call")


def parse_json(text: str | bytes) -> Any:
    """Parses JSON. A number with a fraction or an exponent is a float if that keeps its value, else a Decimal."""
    return _DECODER.decode(text if isinstance(text, str) else text.decode())


def format_json(value: object) -> bytes:
    """Writes JSON values and whatever pydantic serializes. A Decimal is a number. NaN and infinities raise."""
    text = _ENCODER.encode(value)
    return (_MARKED_DECIMAL.sub(r"\1", text) if _DECIMAL_MARKER in text else text).encode()


class Codec:
    """Reads and writes the values of one type."""

    def __init__(self, value_type: Any) -> None:
        self._adapter: TypeAdapter[Any] = TypeAdapter(value_type)

    @cached_property
    def _has_decimal_fields(self) -> bool:
        self._adapter.rebuild()  # It resolves forward references.
        return _may_have_decimals(self._adapter.core_schema)

    def decode_value(self, text: bytes) -> Any:
        """Raises ValueError if `text` does not match the type, or if the type would round one of its numbers."""
        if not _may_have_long_numbers(text):
            return self._adapter.validate_json(text)
        numbers = _NumberRecorder()
        parsed = json.loads(text, parse_float=numbers.parse_float, parse_int=numbers.parse_integer)
        if numbers.has_long_decimals and self._has_decimal_fields:
            value = self._adapter.validate_python(parsed)
        else:
            value = self._adapter.validate_json(text)
        if numbers.roundings:
            for number in _list_numbers(self._adapter.dump_python(value, warnings=False)):
                if original := numbers.roundings.get((type(number), number)):
                    raise ValueError(f"{original} would be rounded to {number!r}. Declare its field as Decimal")
        return value

    def encode_value(self, value: object) -> bytes:
        if self._has_decimal_fields:
            return format_json(self.convert_value(value, round_trip=True))
        return self._adapter.dump_json(value, by_alias=True, round_trip=True, warnings="error")

    def convert_value(self, value: object, round_trip: bool) -> Any:
        """Returns what pydantic writes as JSON, but with each Decimal as itself."""
        options: dict[str, Any] = {"by_alias": True, "round_trip": round_trip, "warnings": "error"}
        converted = self._adapter.dump_python(value, mode="json", **options)
        return _restore_numbers(self._adapter.dump_python(value, **options), converted)


_get_cached_codec = lru_cache(maxsize=1024)(Codec)


def get_codec(value_type: Any) -> Codec:
    try:
        hash(value_type)
    except TypeError:
        return Codec(value_type)
    return _get_cached_codec(value_type)


class _NumberRecorder:
    """The hooks of a parser that records what each number becomes in a field of a type that cannot hold it."""

    def __init__(self) -> None:
        self.has_long_decimals = False
        self.roundings: dict[tuple[type, float], str] = {}

    def parse_float(self, text: str) -> float | Decimal:
        number = _parse_float(text)
        # With more than 15 digits, pydantic can print a float differently even if Python prints it as `text`.
        self.has_long_decimals |= len(text) > 16 or isinstance(number, Decimal)
        if isinstance(number, Decimal):
            self.roundings[float, float(text)] = text
        if float(text).is_integer() and int(float(text)) != Decimal(text):
            self.roundings[int, int(float(text))] = text
        return number

    def parse_integer(self, text: str) -> int:
        number = int(text)
        if abs(number) > _MAX_EXACT_INTEGER and isinstance(_parse_float(text), Decimal):
            self.roundings[float, float(text)] = text
        return number


def _parse_float(text: str) -> float | Decimal:
    number = float(text)
    shortest = repr(number)
    return number if shortest == text or Decimal(shortest) == Decimal(text) else Decimal(text)


def _refuse_constant(name: str) -> None:
    raise ValueError(f"expected a JSON value, actual {name}")


def _may_have_long_numbers(text: bytes) -> bool:
    """A quick test for a number with 16 digits, before or after its exponent is applied. A string can pass it too."""
    shapes = text.translate(_NUMBER_SHAPES, b"+-") + b","
    return b"0000000000000000" in shapes or b"0000000e0," in shapes or bool(_LONG_EXPONENT.search(shapes))


def _list_numbers(value: object) -> Iterator[float]:
    if isinstance(value, int | float):
        yield value
    elif isinstance(value, (dict, *_SEQUENCE_TYPES)):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _list_numbers(item)


def _may_have_decimals(schema: object) -> bool:
    if isinstance(schema, list | tuple):
        return any(map(_may_have_decimals, schema))
    if not isinstance(schema, dict):
        return False
    schema_type = schema.get("type")
    is_untyped_container = schema_type in ("list", "set", "frozenset", "dict") and not (
        schema.get("items_schema") or schema.get("values_schema")
    )
    has_extras = "allow" in (schema.get("extra_behavior"), schema.get("extra_fields_behavior"))
    return (
        schema_type in _OPEN_SCHEMA_TYPES
        or is_untyped_container
        or has_extras
        or any(map(_may_have_decimals, schema.values()))
    )


def _restore_numbers(original: object, converted: Any) -> Any:
    if isinstance(original, Decimal) and converted == str(original):
        return original
    if isinstance(original, float) and not math.isfinite(original):
        return original  # pydantic writes null, and the encoder refuses this.
    if isinstance(original, dict) and isinstance(converted, dict) and len(original) == len(converted):
        return dict(zip(converted, map(_restore_numbers, original.values(), converted.values()), strict=True))
    if isinstance(original, _SEQUENCE_TYPES) and isinstance(converted, list) and len(original) == len(converted):
        return list(map(_restore_numbers, original, converted))
    return converted


def _convert_object(value: object) -> object:
    if isinstance(value, Iterator):
        raise TypeError(f"expected a value that can be read twice, such as a list, actual {value!r}")
    if not isinstance(value, Decimal):
        return get_codec(Any).convert_value(value, round_trip=False)
    if not value.is_finite():
        raise ValueError(f"expected a finite Decimal, actual {value}")
    return f"{_DECIMAL_MARKER}{value}"


_DECODER = json.JSONDecoder(parse_float=_parse_float, parse_constant=_refuse_constant)
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_object)
