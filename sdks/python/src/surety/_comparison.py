"""Compares a value with the copy that was read back from its JSON. `==` can ignore a field, a class or a time zone."""

import sys
from collections import deque
from collections.abc import Callable, Mapping, Set
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from functools import cached_property
from typing import Any
from uuid import UUID

from pydantic import BaseModel
from pydantic_core import TzInfo

from surety._schemas import WHOLE_VALUE, get_class_format, is_class_instance

_SCALAR_TYPES = (str, int, float, bool, type(None))
_SEQUENCE_TYPES = (list, tuple, deque)
_LIBRARY_MODULES = sys.stdlib_module_names | {"pydantic", "pydantic_core"}
_ABSENT = object()
# `==` ignores nothing that matters in these.
_EXACT_TYPES = frozenset([*_SCALAR_TYPES, Decimal, date, timedelta, UUID])
_FIXED_ZONE_TYPES = frozenset([type(None), timezone, TzInfo])
_MAX_PLAIN_DEPTH = 16


class DifferenceError(ValueError):
    """The part of a value that would not be read back."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.steps: list[object] = []

    def __str__(self) -> str:
        path = ".".join(map(str, reversed(self.steps)))
        return f"{path}: {self.args[0]}" if path else str(self.args[0])


class Comparison:
    """Raises DifferenceError at the first difference.

    Args:
        check_untyped: Given only for event data. It gets each value that its field's type reads as plain JSON.
    """

    def __init__(self, check_untyped: Callable[[object], None] | None = None) -> None:
        self._check_untyped = check_untyped
        self._ancestor_ids: set[int] = set()

    def compare_values(self, value: Any, copy: Any) -> None:
        if value is copy or _is_plain_copy(value, copy, _MAX_PLAIN_DEPTH):
            return
        if self._check_untyped and _is_untyped_copy(value, copy):
            self._check_untyped(value)
        elif id(value) not in self._ancestor_ids:
            self._ancestor_ids.add(id(value))
            try:
                self._compare_content(value, copy)
            finally:
                self._ancestor_ids.remove(id(value))

    def _compare_content(self, value: Any, copy: Any) -> None:
        if is_class_instance(value) or is_class_instance(copy):
            _require_same_class(value, copy)
        elif isinstance(value, Mapping) and isinstance(copy, Mapping):
            self._compare_keys(value.keys(), copy.keys())
            for key, item in value.items():
                self._compare_member(key, item, copy[key])
        elif isinstance(value, Set) and isinstance(copy, Set):
            self._compare_keys(value, copy)
        elif any(isinstance(value, it) and isinstance(copy, it) for it in _SEQUENCE_TYPES):
            if len(value) != len(copy) or getattr(value, "maxlen", None) != getattr(copy, "maxlen", None):
                raise DifferenceError("is read back with another length or maxlen. Use a list")
            for index, item in enumerate(value):
                self._compare_member(index, item, copy[index])
        else:
            _compare_leaves(value, copy)
        if _has_own_attributes(value):
            self._compare_attributes(value, copy)

    def _compare_keys(self, keys: Set[Any], copies: Set[Any]) -> None:
        copies_by_key = {it: it for it in copies}
        if len(keys) != len(copies) or not all(it in copies_by_key for it in keys):
            raise DifferenceError("is read back with other keys or elements. Declare their exact type")
        for key in keys:
            self.compare_values(key, copies_by_key[key])

    def _compare_attributes(self, value: object, copy: object) -> None:
        attributes, copies = _get_attributes(value), _get_attributes(copy)
        skipped_names: set[str] = set()
        if self._check_untyped and is_class_instance(value):
            # Other programs read data too, so its class may choose a format, or keep a field to itself.
            class_format = get_class_format(type(value))
            if class_format.serializers.has_name(WHOLE_VALUE):
                return
            skipped_names = {"__pydantic_private__", *class_format.unchecked_attributes}
        for name in attributes | copies:
            if name not in skipped_names and not isinstance(getattr(type(value), name, None), cached_property):
                # A dataclass leaves the default of a field with init=False in its class.
                default = getattr(type(value), name, _ABSENT)
                self._compare_member(name, attributes.get(name, default), copies.get(name, default))

    def _compare_member(self, step: object, value: object, copy: object) -> None:
        try:
            if (value is _ABSENT) != (copy is _ABSENT):
                raise DifferenceError("is not read back. Declare it as a field")
            self.compare_values(value, copy)
        except DifferenceError as error:
            error.steps.append(step)
            raise


def _is_plain_copy(value: Any, copy: Any, depth: int) -> bool:
    """A quick test for the usual types. It passes nothing that `Comparison` would refuse."""
    value_type = type(value)
    if value_type is not type(copy) or depth == 0:
        return False
    if value_type is datetime:
        return type(value.tzinfo) in _FIXED_ZONE_TYPES and value == copy and value.utcoffset() == copy.utcoffset()
    if value_type is not list and value_type is not dict:
        if value_type in _EXACT_TYPES or value is copy:
            return bool(value == copy)
        # isinstance is slow for a model's metaclass.
        if (
            BaseModel not in value_type.__mro__
            or value.__pydantic_private__ is not None
            or value.__pydantic_extra__ is not None
        ):
            return False
        value, copy = value.__dict__, copy.__dict__
    elif value_type is dict and not all(type(it) is str for it in value):
        return False
    if value_type is not list:
        if list(value) != list(copy):
            return False
        value, copy = value.values(), copy.values()
    if len(value) != len(copy):
        return False
    for item, item_copy in zip(value, copy, strict=False):
        item_type = type(item)
        if item_type in _EXACT_TYPES:
            if item_type is not type(item_copy) or item != item_copy:
                return False
        elif not _is_plain_copy(item, item_copy, depth - 1):
            return False
    return True


def _is_untyped_copy(value: object, copy: object) -> bool:
    # A dataclass does not validate its fields, so one can hold the JSON of its type.
    if (type(value) is dict and is_class_instance(copy)) or (type(value) is float and copy == Decimal(repr(value))):
        return True
    if type(value) is dict and type(copy) is dict:
        return all(type(it) is str for it in copy) and not all(type(it) is str for it in value)
    return type(value) not in (*_SCALAR_TYPES, type(copy)) and type(copy) in (str, int, float, list, dict)


def _compare_leaves(value: Any, copy: Any) -> None:
    if isinstance(value, Decimal) != isinstance(copy, Decimal) and not isinstance(value, int | float):
        _require_same_class(value, copy)
    if not any("__eq__" in vars(it) for it in type(value).__mro__[:-1]) and not isinstance(value, Enum):
        _require_same_class(value, copy)  # Only its attributes can be compared.
    elif value != copy:
        raise DifferenceError(
            "is read back as another value. Declare it as a field of its exact type, "
            "without Any, an exclusion, a secret or a validator that changes a valid value"
        )
    if isinstance(value, datetime | time) and isinstance(copy, datetime | time):
        # A zone whose offset varies has none without a date.
        has_same_rules = not value.tzinfo or value.tzinfo.utcoffset(None) is not None or value.tzinfo == copy.tzinfo
        if not has_same_rules or value.utcoffset() != copy.utcoffset():
            raise DifferenceError(
                "is read back without its time zone. Convert it with astimezone(UTC), and store the zone's name"
            )


def _require_same_class(value: object, copy: object) -> None:
    # pydantic validates an instance of a generic model, with or without its parameters.
    classes = [getattr(it, "__pydantic_generic_metadata__", {}).get("origin") or type(it) for it in (value, copy)]
    if classes[0] is not classes[1]:
        raise DifferenceError(
            f"is a {type(value).__name__}, but is read back as a {type(copy).__name__}. "
            "Declare its exact type, or a discriminated union"
        )


def _has_own_attributes(value: object) -> bool:
    """Whether `value` can have attributes that the user's code has set."""
    if is_class_instance(value):
        return True
    # A library's subclass of datetime keeps caches, and an enum's member is a constant.
    is_opaque = isinstance(value, Enum | datetime)
    return not is_opaque and type(value).__module__.partition(".")[0] not in _LIBRARY_MODULES


def _get_attributes(value: object) -> dict[str, object]:
    attributes = dict(getattr(value, "__dict__", ()))
    if isinstance(value, BaseModel):
        return attributes | (value.__pydantic_extra__ or {}) | {"__pydantic_private__": value.__pydantic_private__}
    attributes.pop("__orig_class__", None)
    # Unlike __slots__, a class's dict has the mangled names.
    for base in type(value).__mro__:
        for name, member in vars(base).items():
            if type(member).__name__ == "member_descriptor" and "__slots__" in vars(base) and hasattr(value, name):
                attributes[name] = getattr(value, name)
    return attributes
