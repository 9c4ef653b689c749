"""The rules for stored fields that a key's type lacks. docs/guides/writing-processors.md states them."""

import dataclasses
import json
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from pydantic import BaseModel, RootModel

from surety._field_path import escape_name
from surety._json import format_json, parse_json
from surety._state_key import StateKey

# The member names and array indexes that lead from a value to an object in it.
Location = tuple[str | int, ...]
# A state key's name, and a location in its value.
Address = tuple[str, Location]


@dataclass(eq=False)
class _Node:
    """An object in a JSON value."""

    key: StateKey[Any]
    location: Location
    members: dict[str, Any]
    # Equal for the objects that describe one entity. None unless the key declares that.
    identity: bytes | None
    # These two are for a stored object, whose `members` are those that the type writes back.
    unknown_fields: dict[str, Any] = field(default_factory=dict)
    is_kept: bool = False


def has_unknown_fields(key: StateKey[Any], stored_text: bytes, value: object) -> bool:
    """Whether writing `value`, which was decoded from `stored_text`, would lose a field that is not null."""
    if b"{" not in stored_text:
        return False
    known_text = key.codec.encode_value(value)
    if known_text == stored_text:
        return False
    stored, known = parse_json(stored_text), parse_json(known_text)
    return bool(stored != known) and any(
        _find_unknown_fields(stored, location, members) for location, members in _list_objects(known)
    )


class UnknownFields:
    """Tracks the objects of one call, from the first value with an unknown field."""

    def __init__(self) -> None:
        # By id, the objects that `get` has returned. The reference keeps the id from being reused.
        self._read_objects: dict[int, tuple[object, Address]] = {}
        # For each key name, the origins of the read objects in its last written value.
        self._origins: dict[str, dict[Location, Address]] = {}
        self._stored_nodes: dict[Address, _Node] = {}

    def record_read(self, key: StateKey[Any], value: object) -> None:
        for location, instance in _list_objects(value):
            self._read_objects[id(instance)] = (instance, (key.name, location))

    def record_write(self, key: StateKey[Any], value: object) -> None:
        self._origins[key.name] = {
            location: self._read_objects[id(instance)][1]
            for location, instance in _list_objects(value)
            if id(instance) in self._read_objects
        }

    def add_stored_value(self, key: StateKey[Any], text: bytes, is_replaced: bool) -> None:
        """Adds the objects of a stored value, which the call has set or removed if `is_replaced`, or else read."""
        stored = parse_json(text)
        for node in _list_nodes(key, parse_json(key.codec.encode_value(key.decode_value(text)))):
            names = _list_names(node.location)
            node.is_kept = not is_replaced
            node.unknown_fields = {
                name: value
                for name, value in _find_unknown_fields(stored, node.location, node.members).items()
                if not any(path.matches_names([*names, name]) for path in key.removed_fields)
            }
            self._stored_nodes[key.name, node.location] = node

    def merge_values(self, writes: Mapping[StateKey[Any], bytes]) -> dict[str, bytes]:
        """Returns each written value with the unknown fields that it keeps, or raises if that is undeclared."""
        nodes_by_identity: dict[bytes | None, _Node | None] = {}
        for node in self._stored_nodes.values():
            if node.identity:
                # An identity that two objects share identifies neither.
                nodes_by_identity[node.identity] = None if node.identity in nodes_by_identity else node
        values = {key: parse_json(text) for key, text in writes.items()}
        matches, changed_nodes = [], []
        for node in (node for key, value in values.items() for node in _list_nodes(key, value)):
            address = self._origins.get(node.key.name, {}).get(node.location)
            origin = self._stored_nodes.get(address) if address else None
            stored = origin if origin and origin.members == node.members else nodes_by_identity.get(node.identity)
            if stored:
                matches.append((node, stored))
            else:
                changed_nodes.append(node)
        for node, stored in matches:
            stored.is_kept = True
            for name, value in stored.unknown_fields.items():
                node.members.setdefault(name, value)
        for stored in self._stored_nodes.values():
            if stored.is_kept or not stored.unknown_fields:
                continue
            # Two different identities declare two entities.
            is_identified = nodes_by_identity.get(stored.identity) is stored
            if any(_may_succeed(node, stored) for node in changed_nodes if not (is_identified and node.identity)):
                raise _create_undeclared_error(stored)
        return {key.name: format_json(value) for key, value in values.items()}


def _find_unknown_fields(stored: Any, location: Location, known_members: dict[str, Any]) -> dict[str, Any]:
    try:
        for step in location:
            stored = stored[step]
    except (LookupError, TypeError):
        return {}
    if not isinstance(stored, dict):
        return {}
    return {name: value for name, value in stored.items() if value is not None and name not in known_members}


def _may_succeed(node: _Node, stored: _Node) -> bool:
    """Whether `node` can be a changed copy of `stored`: it has its location or one of its fields, and is no parent."""
    if node.key.name == stored.key.name and node.location == stored.location[: len(node.location)]:
        return len(node.location) == len(stored.location)
    return not node.members.keys().isdisjoint(stored.members)


def _create_undeclared_error(stored: _Node) -> ValueError:
    names = [escape_name(name) for name in _list_names(stored.location)]
    field_path = ".".join([*names, escape_name(next(iter(stored.unknown_fields)))])
    return ValueError(
        f'state "{stored.key.name}": the stored field "{field_path}" is not in the type, and the event changes its '
        f"object. Add it to the type, or declare removed_fields={json.dumps([field_path])} to drop it, or "
        f"stable_identity={json.dumps(['.'.join(names)])} to keep it, with [FIELD] appended if a field identifies "
        "the object"
    )


def _list_nodes(key: StateKey[Any], value: object) -> Iterator[_Node]:
    """Yields the objects of a JSON value, parents first."""
    # A scope identifies an object for its children. An array element without an identity has none.
    scopes: dict[Location, bytes | None] = {}
    for location, members in _list_objects(value):
        name_index = max((index for index, step in enumerate(location) if isinstance(step, str)), default=-1)
        parent_scope = b"" if name_index < 0 else scopes.get(location[:name_index])
        steps = (key.name, *location) if name_index < 0 else location[name_index:]
        paths = [path for path in key.stable_identities if path.matches_names(_list_names(location))]
        path = max(paths, key=lambda candidate: candidate.identity_field is not None, default=None)
        own_scope: object = steps if path or len(steps) == 1 else None
        if path and path.identity_field is not None and path.identity_field != "@key":
            entity_id = members.get(path.identity_field)
            if name_index < 0:
                holder: object = [key.base_name, bool(location) and key.name]
            else:
                holder = path.segments[-1].startswith("*") or steps[0]
            own_scope = None if entity_id is None else [holder, path.text, entity_id]
        scope = None if parent_scope is None or own_scope is None else parent_scope + format_json(own_scope)
        scopes[location] = scope
        yield _Node(key, location, members, scope if path else None)


def _list_objects(value: Any, location: Location = ()) -> Iterator[tuple[Location, Any]]:
    """Yields the dicts, models and dataclasses in `value` with their locations in its JSON, parents first."""
    if isinstance(value, RootModel):
        yield from _list_objects(value.root, location)
    elif isinstance(value, list | tuple | deque):
        for index, item in enumerate(value):
            yield from _list_objects(item, (*location, index))
    elif (members := _get_members(value)) is not None:
        yield location, value
        for name, member in members.items():
            yield from _list_objects(member, (*location, str(name)))


def _get_members(value: Any) -> Mapping[Any, Any] | None:
    if isinstance(value, dict):
        return value
    if isinstance(value, BaseModel):
        fields = type(value).model_fields
        return {info.serialization_alias or name: getattr(value, name) for name, info in fields.items()}
    if dataclasses.is_dataclass(value):
        return {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}
    return None


def _list_names(location: Location) -> list[str]:
    return [step for step in location if isinstance(step, str)]
