"""What pydantic's core schemas say about a type's JSON."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any

from pydantic import BaseModel, RootModel, TypeAdapter

Schema = Mapping[str, Any]

_CLASS_SCHEMA_TYPES = ("model", "dataclass")
_FIELD_SCHEMA_TYPES = ("model-field", "dataclass-field", "typed-dict-field")
# Their values are the user's data, and no schemas.
_DATA_KEYS = ("default", "metadata", "expected")
# In place of a JSON name: the whole value.
WHOLE_VALUE = ""


@dataclass
class Serializers:
    """The JSON names whose values the user's serializers write. It excludes those of nested classes."""

    # Those that apply only to JSON, and format a Decimal or a whole class.
    json_only_names: set[str] = field(default_factory=set)
    # The other ones that apply only to JSON. They can omit fields.
    unchecked_names: set[str] = field(default_factory=set)
    # Those that apply in every mode.
    other_names: set[str] = field(default_factory=set)
    # Of all these, the ones in wrap mode, and those of them that apply only to JSON.
    wrap_names: set[str] = field(default_factory=set)
    json_wrap_names: set[str] = field(default_factory=set)
    # Whether one of `unchecked_names` is in plain mode.
    has_unchecked_plain: bool = False

    def has_name(self, name: str) -> bool:
        return name in self.json_only_names or name in self.other_names


@dataclass
class ClassFormat:
    """How a model or a dataclass is written and read."""

    # By attribute name. It lacks the fields that are never written.
    json_names: dict[str, str] = field(default_factory=dict)
    # By each name that is read, the name that is written.
    aliases: dict[str, str] = field(default_factory=dict)
    # The attributes with `exclude` or `exclude_if`.
    omitted_attributes: set[str] = field(default_factory=set)
    # Those, and the attributes that have a serializer, or whose JSON name is not read.
    unchecked_attributes: set[str] = field(default_factory=set)
    serializers: Serializers = field(default_factory=Serializers)
    declares_bytes_encoding: bool = False


def is_class_instance(value: object) -> bool:
    return isinstance(value, BaseModel) or hasattr(type(value), "__dataclass_fields__")


def list_schemas(schema: object) -> Iterator[Schema]:
    """Yields `schema` and all schemas in it."""
    if isinstance(schema, list | tuple):
        for item in schema:
            yield from list_schemas(item)
    elif isinstance(schema, dict):
        is_schema = isinstance(schema.get("type"), str)
        if is_schema:
            yield schema
        yield from list_schemas([it for key, it in schema.items() if not (is_schema and key in _DATA_KEYS)])


def is_json_only(serialization: Schema) -> bool:
    return str(serialization.get("when_used")).startswith("json")


def is_user_wrap_serializer(serialization: Schema) -> bool:
    return serialization.get("type") == "function-wrap" and not _is_builtin(serialization["function"])


def has_unchecked_plain_serializer(schema: Schema) -> bool:
    """Whether a plain serializer for JSON writes the value of `schema`, which can contain an undeclared Decimal."""
    serialization = schema.get("serialization") or {}
    return (
        serialization.get("type") == "function-plain"
        and is_json_only(serialization)
        and not _is_builtin(serialization["function"])
        and "type" in schema
        and not _is_decimal_field(schema)
    )


def find_serializers(schema: object, name: str = WHOLE_VALUE, found: Serializers | None = None) -> Serializers:
    found = found or Serializers()
    if isinstance(schema, list | tuple):
        for item in schema:
            find_serializers(item, name, found)
    elif isinstance(schema, dict):
        serialization = schema.get("serialization") or {}
        is_class = schema.get("type") in _CLASS_SCHEMA_TYPES
        function = serialization.get("function")
        if is_user_wrap_serializer(serialization) and not is_class:
            found.wrap_names.add(name)
            if is_json_only(serialization):
                found.json_wrap_names.add(name)
        found.has_unchecked_plain |= not is_class and has_unchecked_plain_serializer(schema)
        if function and not _is_builtin(function):
            if not is_json_only(serialization):
                found.other_names.add(name)
            elif "type" not in schema or (serialization["type"] == "function-plain" and _is_decimal_field(schema)):
                found.json_only_names.add(name)
            elif not is_class:
                found.unchecked_names.add(name)
        if not is_class:
            for field_name, field_schema in _list_fields(schema):
                find_serializers(field_schema, field_schema.get("serialization_alias", field_name), found)
            skipped_keys = (*_DATA_KEYS, "fields", "definitions", "computed_fields", "serialization")
            find_serializers([it for key, it in schema.items() if key not in skipped_keys], name, found)
    return found


def _create_class_format(value_type: type) -> ClassFormat:
    try:
        adapter: TypeAdapter[Any] = TypeAdapter(value_type)
        adapter.rebuild()
        schema = next(
            it
            for it in list_schemas(adapter.core_schema)
            if it["type"] in _CLASS_SCHEMA_TYPES and it["cls"] is value_type
        )
    except (TypeError, NameError, StopIteration, RuntimeError):  # pydantic writes a dataclass with any annotations.
        fields = dataclasses.fields(value_type) if dataclasses.is_dataclass(value_type) else ()
        return ClassFormat({it.name: it.name for it in fields}, {it.name: it.name for it in fields})
    config = schema.get("config", {})
    result = ClassFormat(
        serializers=find_serializers([{"serialization": schema.get("serialization")}, schema["schema"]]),
        declares_bytes_encoding="val_json_bytes" in config,
    )
    fields_schema = next((it for it in list_schemas(schema["schema"]) if "fields" in it), {})
    for name, field_schema in [] if schema.get("root_model") else _list_fields(fields_schema):
        json_name: str = field_schema.get("serialization_alias", name)
        read_names = _list_read_names(field_schema.get("validation_alias", name))
        if config.get("validate_by_name") or config.get("populate_by_name"):
            read_names.append(name)
        result.aliases |= dict.fromkeys(read_names, json_name)
        is_excluded = field_schema.get("serialization_exclude")
        if not is_excluded and not field_schema.get("init_only"):
            result.json_names[name] = json_name
        if is_excluded or field_schema.get("serialization_exclude_if"):
            result.omitted_attributes.add(name)
        if name in result.omitted_attributes or _has_own_format(field_schema) or json_name not in read_names:
            result.unchecked_attributes.add(name)
    return result


get_class_format: Callable[[type], ClassFormat] = lru_cache(maxsize=1024)(_create_class_format)


def pair_members(value: object, json_object: Mapping[str, Any]) -> Mapping[Any, Any]:
    """Returns the members of a mapping, a model or a dataclass, by their names in `json_object`, which is its JSON."""
    members: Mapping[Any, Any] = {}
    if isinstance(value, Mapping):
        members = value
    elif is_class_instance(value):
        class_format = get_class_format(type(value))
        members = {it: getattr(value, name, None) for name, it in class_format.json_names.items()}
        members = {**members, **(getattr(value, "__pydantic_extra__", None) or {})}
        if hasattr(value, "__pydantic_serializer__") or class_format.serializers.has_name(WHOLE_VALUE):
            return members
    # A key of another type is written as text, and a plain dataclass can get aliases from the model around it.
    if len(members) == len(json_object) and members.keys() != json_object.keys():
        return dict(zip(json_object, members.values(), strict=True))
    return members


def unwrap_root(value: object) -> object:
    while isinstance(value, RootModel):
        value = value.root
    return value


def _has_own_format(schema: object) -> bool:
    """Whether a serializer of the user's, or `SerializeAsAny`, writes a part of a field, outside of nested classes."""
    if not isinstance(schema, dict):
        return isinstance(schema, list | tuple) and any(map(_has_own_format, schema))
    serialization = schema.get("serialization") or {}
    function = serialization.get("function")
    is_as_any = serialization.get("type") == "any" or "SerializeAsAny" in getattr(function, "__qualname__", "")
    if is_as_any or (function and not _is_builtin(function)):
        return True
    members = [it for key, it in schema.items() if key not in _DATA_KEYS]
    return schema.get("type") not in _CLASS_SCHEMA_TYPES and _has_own_format(members)


def _is_builtin(serializer: object) -> bool:
    return (getattr(serializer, "__module__", None) or "").startswith("pydantic")


def _is_decimal_field(schema: Schema) -> bool:
    return schema["type"] not in _CLASS_SCHEMA_TYPES and any(it["type"] == "decimal" for it in list_schemas(schema))


def _list_fields(schema: Schema) -> list[tuple[str, Schema]]:
    fields = schema.get("fields", [])
    pairs = fields.items() if isinstance(fields, dict) else [(it["name"], it) for it in fields]
    return [(name, it) for name, it in pairs if it.get("type") in _FIELD_SCHEMA_TYPES]


def _list_read_names(alias: str | list[Any]) -> list[str]:
    """A path of several steps reads only a part of its member, so it does not count."""
    if isinstance(alias, str):
        return [alias]
    paths = alias if isinstance(alias[0], list) else [alias]
    return [path[0] for path in paths if len(path) == 1]
