"""Observes the handlers of a class's wrap serializers, to tell pydantic's output from that of the user's function."""

import os
from collections.abc import Callable
from decimal import Decimal
from typing import Any

from pydantic import TypeAdapter
from pydantic_core import SchemaSerializer

from surety._schemas import (
    _CLASS_SCHEMA_TYPES,
    _DATA_KEYS,
    Schema,
    has_unchecked_plain_serializer,
    is_json_only,
    is_user_wrap_serializer,
)

# Takes the schema that has the serializer, the handler's argument and its result. Returns the corrected result.
HandlerCorrection = Callable[[Schema, Any, Any], Any]

_MARKER = os.urandom(16).hex()
_TEXT_MARKER = os.urandom(16).hex()


class FormattedText(str):
    """A text that a plain serializer has returned. It stays a string, even if it spells the Decimal at its position."""


class _DecimalText(str):
    """The text that a handler has written for a Decimal."""


def create_tracing_serializer(value_type: type, correct_result: HandlerCorrection) -> SchemaSerializer:
    """Its output marks each Decimal that a JSON-only wrap serializer has taken unchanged from its handler.

    It also marks each text that a JSON-only plain serializer has returned.
    """

    def copy_schema(schema: Any) -> Any:
        if isinstance(schema, list | tuple):
            return type(schema)(map(copy_schema, schema))
        if not isinstance(schema, dict):
            return schema
        if not isinstance(schema.get("type"), str):
            return {key: copy_schema(it) for key, it in schema.items()}
        is_class = schema["type"] in _CLASS_SCHEMA_TYPES
        if is_class and schema["cls"] is not value_type:
            return schema
        copy = {key: it if key in _DATA_KEYS else copy_schema(it) for key, it in schema.items()}
        if is_class:
            copy["cls"] = object  # pydantic would reuse the class's own serializer.
        if is_user_wrap_serializer(schema.get("serialization") or {}):
            copy["serialization"]["function"] = _trace_function(schema, correct_result)
        elif has_unchecked_plain_serializer(schema) and not is_class:
            copy["serialization"]["function"] = _trace_plain_function(schema["serialization"]["function"])
        return copy

    adapter: TypeAdapter[Any] = TypeAdapter(value_type)
    adapter.rebuild()
    return SchemaSerializer(copy_schema(adapter.core_schema))


def restore_decimals(converted: Any, traced: Any) -> Any:
    """Returns `converted` with a Decimal or a FormattedText for each text that is marked in `traced`."""
    if isinstance(converted, dict) and isinstance(traced, dict):
        return {name: restore_decimals(it, traced.get(name)) for name, it in converted.items()}
    if isinstance(converted, list) and isinstance(traced, list) and len(converted) == len(traced):
        return list(map(restore_decimals, converted, traced))
    if isinstance(converted, str) and traced == _TEXT_MARKER + converted:
        return FormattedText(converted)
    return Decimal(converted) if isinstance(converted, str) and traced == _MARKER + converted else converted


def _trace_function(schema: Schema, correct_result: HandlerCorrection) -> Callable[..., Any]:
    serialization = schema["serialization"]
    handler_index = 2 if serialization.get("is_field_serializer") else 1

    def call_function(*arguments: Any) -> Any:
        def call_handler(value: Any, *positional: Any, **named: Any) -> Any:
            result = arguments[handler_index](value, *positional, **named)
            return _map_leaves(correct_result(schema, value, result), _wrap_decimal)

        result = serialization["function"](*arguments[:handler_index], call_handler, *arguments[handler_index + 1 :])
        if not is_json_only(serialization):
            return result
        return _map_leaves(result, lambda it: _MARKER + it if isinstance(it, _DecimalText) else it)

    return call_function


def _trace_plain_function(function: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *arguments: _map_leaves(function(*arguments), lambda it: _TEXT_MARKER + it if type(it) is str else it)


def _wrap_decimal(leaf: object) -> object:
    if isinstance(leaf, str) and leaf.startswith(_MARKER):  # An inner serializer has marked it.
        return _DecimalText(leaf.removeprefix(_MARKER))
    return _DecimalText(leaf) if isinstance(leaf, Decimal) else leaf


def _map_leaves(value: Any, convert_leaf: Callable[[Any], Any]) -> Any:
    if isinstance(value, dict):
        return {name: _map_leaves(it, convert_leaf) for name, it in value.items()}
    if type(value) in (list, tuple):
        return type(value)(_map_leaves(it, convert_leaf) for it in value)
    return convert_leaf(value)
