"""JSON in which no number is rounded. pydantic alone reads a Decimal through a float, and writes it as a string."""

import json
import math
import os
import re
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from datetime import datetime, time, timedelta
from decimal import Decimal, InvalidOperation
from functools import cached_property, lru_cache, partial
from numbers import Number
from typing import Any
from uuid import UUID

from pydantic import Secret, SecretBytes, SecretStr, TypeAdapter
from pydantic_core import SchemaSerializer

from surety._comparison import Comparison, DifferenceError
from surety._schemas import (
    _CLASS_SCHEMA_TYPES,
    WHOLE_VALUE,
    Schema,
    Serializers,
    find_serializers,
    get_class_format,
    is_class_instance,
    list_schemas,
    pair_members,
    unwrap_root,
)
from surety._wrap_serializers import FormattedText, create_tracing_serializer, restore_decimals

_MAX_EXACT_INTEGER = 2**53
_NUMBER_SHAPES = bytes.maketrans(b"123456789.E]} \t\r\n", b"0000000000e,,,,,,")
_LONG_EXPONENT = re.compile(b"e00+,")
_SURROGATE_ESCAPE = re.compile(rb"\\u[dD][89a-fA-F]")
_LONG_FRACTION = re.compile(rb"\.\d{6}0*[1-9]")
_STRING_WITH_LONG_FRACTION = re.compile(rb'"([-+:.,0-9A-Za-z ]*\.\d{6}0*[1-9][-+:0-9A-Za-z]*)"')
_BASE64 = re.compile(rb"(?:[A-Za-z0-9+/]{4})*[A-Za-z0-9+/]{2}(?:[A-Za-z0-9+/][A-Za-z0-9+/=]|==)")
_YEARS = re.compile(r"(?<=P)(\d+)Y(?:(\d+)D)?")
_SEQUENCE_TYPES = (list, tuple, set, frozenset, deque)
_PLAIN_TYPES = (str, int, bool, type(None))
# The encoder cannot write raw text, so a Decimal passes through it as a string with this prefix.
_DECIMAL_MARKER = os.urandom(16).hex()
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]*)"')
_OPEN_SCHEMA_TYPES = ("decimal", "any", "is-instance", "function-after", "function-plain", "function-wrap", "call")


def parse_json(text: str | bytes) -> Any:
    """Parses JSON. A number with a fraction or an exponent is a float if that keeps its value, else a Decimal."""
    return _DECODER.decode(text if isinstance(text, str) else text.decode())


def parse_envelope(text: bytes) -> Any:
    """Like `parse_json`, but keeps a number that no Decimal holds for `format_json`, as it can be another's data."""
    return _ENVELOPE_DECODER.decode(text.decode())


def format_json(value: object) -> bytes:
    """Writes JSON values and whatever pydantic serializes. A Decimal is a number. NaN and infinities raise."""
    return _encode_text(_ENCODER, value)


def format_payload(value: object) -> bytes:
    """Like `format_json`, but raises ValueError if a field of a model or a dataclass in `value` is not written."""
    try:
        return _encode_text(_PAYLOAD_ENCODER, value)
    except DifferenceError as error:
        raise ValueError(f"payload: {error}") from None


def format_data(value: object) -> bytes:
    """Like `format_json`, but raises ValueError if a model or a dataclass in `value` would not be read back equal."""
    try:
        return _encode_text(_DATA_ENCODER, value)
    except DifferenceError as error:
        raise ValueError(f"data: would not be read back equal: {error}") from None


class Codec:
    """Reads and writes the values of one type."""

    def __init__(self, value_type: Any) -> None:
        self._adapter: TypeAdapter[Any] = TypeAdapter(value_type)

    @cached_property
    def _schemas(self) -> list[Schema]:
        self._adapter.rebuild()  # It resolves forward references.
        return list(list_schemas(self._adapter.core_schema))

    @cached_property
    def schema_types(self) -> set[str]:
        """The kinds of core schema that occur in the type, such as "decimal"."""
        return {it["type"] for it in self._schemas}

    @cached_property
    def _has_decimal_fields(self) -> bool:
        return any(map(_may_be_decimal, self._schemas))

    @cached_property
    def _serializers(self) -> Serializers:
        return find_serializers(self._schemas[0])

    def decode_value(self, text: bytes) -> Any:
        """Raises ValueError if `text` does not match the type, or if the type would change a number, time or bytes."""
        value = self._decode_numbers(text) if _may_have_long_numbers(text) else self._validate_text(text)
        if _LONG_FRACTION.search(text):
            _require_exact_times(text, value)
        if "bytes" in self.schema_types:
            _require_unambiguous_bytes(text, value)
        return value

    def encode_value(self, value: object) -> bytes:
        """Writes a set in the order of its iteration."""
        if not self._has_decimal_fields and "timedelta" not in self.schema_types:
            try:
                return self._adapter.dump_json(value, by_alias=True, round_trip=True, warnings="error")
            except ValueError:
                pass  # It cannot write an unpaired surrogate. Any other error repeats.
        return format_json(self.convert_value(value, _Correction(round_trip=True)))

    def convert_value(self, value: object, correction: "_Correction") -> Any:
        """Returns what pydantic writes as JSON, after `correction`."""
        converted = self.dump_value(value, "json", correction.round_trip)
        if self._serializers.other_names and not is_class_instance(value):
            value = self.dump_value(value, "python", correction.round_trip)
        return correction.correct_member(WHOLE_VALUE, value, converted, self._serializers)

    def dump_value(self, value: object, mode: Any, round_trip: bool) -> Any:
        try:
            return self._adapter.dump_python(value, mode=mode, by_alias=True, round_trip=round_trip, warnings="error")
        except TypeError:
            if mode == "json":
                raise
            return value  # A set of models would become one of dicts.

    def _validate_text(self, text: bytes) -> Any:
        try:
            return self._adapter.validate_json(text)
        except ValueError as error:
            # pydantic's parser refuses an unpaired surrogate, also in a field that the type lacks.
            if "json_invalid" not in str(error) or not _SURROGATE_ESCAPE.search(text):
                raise
        return self._adapter.validate_python(parse_json(text))

    def _decode_numbers(self, text: bytes) -> Any:
        numbers = _NumberRecorder()
        parsed = json.loads(text, parse_float=numbers.parse_float, parse_int=numbers.parse_integer)
        if numbers.has_long_decimals and self._has_decimal_fields:
            value = self._adapter.validate_python(parsed)
        else:
            value = self._validate_text(text)
        for number, _ in _list_leaves(value) if numbers.roundings else ():
            if isinstance(number, int | float) and (original := numbers.roundings.get((type(number), number))):
                raise ValueError(f"{original} would be rounded to {number!r}. Declare its field as Decimal")
        return value


_get_cached_codec = lru_cache(maxsize=1024)(Codec)


def get_codec(value_type: Any) -> Codec:
    try:
        hash(value_type)
    except TypeError:
        return Codec(value_type)
    return _get_cached_codec(value_type)


@dataclass(frozen=True)
class _Correction:
    """Corrects pydantic's JSON: a Decimal is itself, and a duration has no years, which have no fixed length."""

    round_trip: bool = False
    # Their order depends on the process's hash seed, unless they hold numbers, which keep the order of release 0.4.0.
    sorts_sets: bool = False
    requires_every_field: bool = False
    # False below a JSON-only wrap serializer, where `restore_decimals` has decided.
    restores_decimals: bool = True

    def correct_member(self, name: str, value: object, converted: Any, serializers: Serializers) -> Any:
        if self.requires_every_field and name in serializers.unchecked_names:
            return replace(self, requires_every_field=False).correct_member(name, value, converted, serializers)
        return converted if name in serializers.json_only_names else self._correct_value(value, converted, serializers)

    def _correct_value(self, value: Any, converted: Any, serializers: Serializers) -> Any:
        if type(value) in _PLAIN_TYPES or type(converted) is FormattedText:
            return converted
        if isinstance(value, Decimal) and converted == str(value):
            return value if self.restores_decimals else converted
        if isinstance(value, float) and not math.isfinite(value):
            return value  # pydantic writes null, and the encoder refuses this.
        if isinstance(value, timedelta) and isinstance(converted, str):
            return _remove_years(converted)
        if (
            isinstance(value, Secret | SecretStr | SecretBytes)
            and self.requires_every_field
            and converted == str(value)
        ):
            raise DifferenceError("a secret is written as asterisks. Pass the result of get_secret_value")
        if is_class_instance(value):
            return self._correct_instance(value, converted)
        if isinstance(value, Mapping) and isinstance(converted, dict):
            members = pair_members(value, converted)
            corrected = {
                name: self.correct_member(name, members.get(name), it, serializers) for name, it in converted.items()
            }
            has_durations = isinstance(next(iter(value), None), timedelta)
            return {_remove_years(name): it for name, it in corrected.items()} if has_durations else corrected
        if isinstance(value, _SEQUENCE_TYPES) and isinstance(converted, list) and len(value) == len(converted):
            items = [self._correct_value(*pair, serializers) for pair in zip(value, converted, strict=True)]
            is_unordered = isinstance(value, set | frozenset) and not all(isinstance(it, Number | UUID) for it in value)
            return sorted(items, key=format_json) if self.sorts_sets and is_unordered else items
        return converted

    def _correct_instance(self, value: Any, converted: Any) -> Any:
        serializers = get_class_format(type(value)).serializers
        hides_fields = serializers.wrap_names and self.requires_every_field
        if serializers.json_wrap_names or serializers.has_unchecked_plain or hides_fields:
            converted = self._correct_wrapped_values(value, converted)
        if WHOLE_VALUE in serializers.json_only_names:
            return converted
        if WHOLE_VALUE in serializers.other_names:
            dumped = get_codec(Any).dump_value(value, "python", self.round_trip)
            return converted if dumped is value else self._correct_value(dumped, converted, serializers)
        return self._correct_fields(value, converted)

    def _correct_wrapped_values(self, value: Any, converted: Any) -> Any:
        value_type: type = type(value)
        serializer = _get_tracing_serializer(value_type, replace(self, sorts_sets=False))
        traced = serializer.to_python(value, mode="json", by_alias=True, round_trip=self.round_trip, warnings=False)
        if self.requires_every_field and isinstance(traced, dict) and isinstance(converted, dict):
            _require_every_field(value, traced.keys() - converted.keys())
        return restore_decimals(converted, traced)

    def correct_handler_result(self, schema: Schema, value: object, converted: Any) -> Any:
        """Corrects what pydantic writes for `value` without the wrap serializer of `schema`."""
        if schema["type"] in _CLASS_SCHEMA_TYPES and is_class_instance(value):
            return self._correct_fields(value, converted)
        return self.correct_member(WHOLE_VALUE, value, converted, find_serializers({**schema, "serialization": None}))

    def _correct_fields(self, value: Any, converted: Any) -> Any:
        serializers = get_class_format(type(value)).serializers
        root = unwrap_root(value)
        if root is not value or not isinstance(converted, dict):
            return converted if root is value else self._correct_value(root, converted, serializers)
        members = dict(pair_members(value, converted))
        if self.requires_every_field:
            _require_every_field(value, members.keys() - converted.keys())
        # A serializer or a computed field can return a Decimal too.
        if serializers.other_names or converted.keys() - members.keys():
            dumped = get_codec(Any).dump_value(value, "python", self.round_trip)
            for name, member in dumped.items() if isinstance(dumped, dict) else ():
                if name not in members or name in serializers.other_names:
                    members[name] = member
        corrected = {}
        for name, it in converted.items():
            correction = replace(self, restores_decimals=False) if name in serializers.json_wrap_names else self
            corrected[name] = correction.correct_member(name, members.get(name), it, serializers)
        return corrected


@lru_cache(maxsize=1024)
def _get_tracing_serializer(value_type: type, correction: _Correction) -> SchemaSerializer:
    return create_tracing_serializer(value_type, correction.correct_handler_result)


@dataclass(frozen=True)
class _RawNumber:
    text: str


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
    try:
        return number if shortest == text or Decimal(shortest) == Decimal(text) else Decimal(text)
    except InvalidOperation:
        raise ValueError(f"expected a number that a Decimal holds, actual {text}") from None


def _parse_envelope_float(text: str) -> object:
    try:
        return _parse_float(text)
    except ValueError:
        return _RawNumber(text)


def _refuse_constant(name: str) -> None:
    raise ValueError(f"expected a JSON value, actual {name}")


def _may_have_long_numbers(text: bytes) -> bool:
    """A quick test for a number with 16 digits, before or after its exponent is applied. A string can pass it too."""
    shapes = text.translate(_NUMBER_SHAPES, b"+-") + b","
    return b"0000000000000000" in shapes or b"0000000e0," in shapes or bool(_LONG_EXPONENT.search(shapes))


def _list_leaves(value: Any, owner: object = None) -> Iterator[tuple[Any, object]]:
    """Yields the scalars and keys in a decoded value, each with the model or the dataclass that has it."""
    if is_class_instance(value):
        root = unwrap_root(value)
        yield from _list_leaves(list(pair_members(value, {}).values()) if root is value else root, value)
    elif isinstance(value, (Mapping, *_SEQUENCE_TYPES)):
        for item in value.items() if isinstance(value, Mapping) else value:
            yield from _list_leaves(item, owner)
    else:
        yield value, owner


def _require_exact_times(text: bytes, value: object) -> None:
    """pydantic drops the digits of a time or a duration that follow its microseconds."""
    leaves = [leaf for leaf, _ in _list_leaves(value)]
    texts = {leaf for leaf in leaves if isinstance(leaf, str)}
    for time_type in (datetime, time, timedelta):
        times = {leaf for leaf in leaves if isinstance(leaf, time_type)}
        for match in _STRING_WITH_LONG_FRACTION.finditer(text) if times else ():
            try:
                decoded = get_codec(time_type)._validate_text(match[0])
            except ValueError:
                continue
            if decoded in times and match[1].decode() not in texts:
                raise ValueError(f"{match[0].decode()} would be rounded to microseconds. Declare its field as str")


def _require_unambiguous_bytes(text: bytes, value: object) -> None:
    """Java writes bytes as Base64, and pydantic as UTF-8 unless it is told otherwise."""
    if os.environ.get("SURETY_BYTES_ENCODING") == "utf8":
        return
    for leaf, owner in _list_leaves(value):
        if not isinstance(leaf, bytes) or (owner is not None and get_class_format(type(owner)).declares_bytes_encoding):
            continue
        if _BASE64.fullmatch(leaf) and b'"%b"' % leaf in text.replace(b"\\/", b"/"):
            raise ValueError(
                "a bytes field holds text that can be Base64 or UTF-8. If Python has written every such field, restart "
                'with SURETY_BYTES_ENCODING=utf8. For one field, declare val_json_bytes="utf8" in its model, or the '
                "field as str. If Java has written it, declare it as Base64Bytes"
            )


def _require_every_field(value: object, missing_names: set[str]) -> None:
    class_format = get_class_format(type(value))
    for attribute, name in class_format.json_names.items():
        if name in missing_names and attribute not in class_format.omitted_attributes:
            raise DifferenceError(
                f"{type(value).__name__}.{attribute}: is not written. Declare the exact class in the field that has it"
            )


def _may_be_decimal(schema: Schema) -> bool:
    is_untyped_container = schema["type"] in ("list", "set", "frozenset", "dict") and not (
        schema.get("items_schema") or schema.get("values_schema")
    )
    behaviors = (schema.get("extra_behavior"), schema.get("config", {}).get("extra_fields_behavior"))
    return schema["type"] in _OPEN_SCHEMA_TYPES or is_untyped_container or "allow" in behaviors


def _remove_years(duration: str) -> str:
    return _YEARS.sub(lambda match: f"{int(match[1]) * 365 + int(match[2] or 0)}D", duration)


def _encode_text(encoder: json.JSONEncoder, value: object) -> bytes:
    text = encoder.encode(value)
    if _DECIMAL_MARKER in text:
        text = _MARKED_DECIMAL.sub(r"\1", text)
    # UTF-8 has no unpaired surrogate, and Python's escape for one is also JSON's.
    return text.encode(errors="backslashreplace")


def _convert_object(value: object, requires_every_field: bool = False) -> object:
    if isinstance(value, Iterator):
        raise TypeError(f"expected a value that can be read twice, such as a list, actual {value!r}")
    if isinstance(value, _RawNumber):
        return _DECIMAL_MARKER + value.text
    if not isinstance(value, Decimal):
        correction = _Correction(sorts_sets=True, requires_every_field=requires_every_field)
        return get_codec(Any).convert_value(value, correction)
    if not value.is_finite():
        raise ValueError(f"expected a finite Decimal, actual {value}")
    return f"{_DECIMAL_MARKER}{value}"


def _convert_data(value: object) -> object:
    converted = _convert_object(value, requires_every_field=True)
    _check_data(value, converted)
    return converted


def _check_data(value: object, converted: object = None) -> None:
    """Reads each outermost model or dataclass back as its own class. `converted` is its JSON, if that is known."""
    if isinstance(value, (Mapping, *_SEQUENCE_TYPES)):
        for item in value.values() if isinstance(value, Mapping) else value:
            _check_data(item)
    elif is_class_instance(value):
        try:
            copy = get_codec(type(value)).decode_value(format_json(value if converted is None else converted))
        except Exception:  # A validator can raise anything.
            return  # A class that is only written needs no more than its fields in the JSON.
        Comparison(_check_data).compare_values(value, copy)


_DECODER = json.JSONDecoder(parse_float=_parse_float, parse_constant=_refuse_constant)
_ENVELOPE_DECODER = json.JSONDecoder(parse_float=_parse_envelope_float, parse_constant=_refuse_constant)
_create_encoder = partial(json.JSONEncoder, ensure_ascii=False, allow_nan=False, separators=(",", ":"))
_ENCODER = _create_encoder(default=_convert_object)
_PAYLOAD_ENCODER = _create_encoder(default=partial(_convert_object, requires_every_field=True))
_DATA_ENCODER = _create_encoder(default=_convert_data)
