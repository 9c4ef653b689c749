"""A state value as the running code writes it, with the objects behind it and the stored fields that it lacks."""

import re
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from decimal import Decimal
from functools import cached_property
from typing import Any

from surety._schemas import get_class_format, is_class_instance, pair_members, unwrap_root

_ScalarPath = tuple[str, ...]
_TRAILING_ZEROS = re.compile(r"(?<=T\d\d:\d\d:\d\d)\.\d*0(?!\d)")


class ValueNode:
    """A part of a value.

    Args:
        json: What the type writes for `value`.
        find_original: Maps an object to the one that it is a decoded copy of, or to itself.
        has_typed_dicts: Whether a dict can be a TypedDict, which has fields instead of entries.
    """

    def __init__(
        self,
        json: Any,
        value: object,
        find_original: Callable[[object], object],
        has_typed_dicts: bool,
        parent: "ValueNode | None" = None,
    ) -> None:
        value = unwrap_root(value)
        self.json = json
        self.parent = parent
        self.value = value
        # None if a serializer hides the object.
        self.instance = find_original(value) if isinstance(json, dict) and _is_object(value) else None
        self.is_set = isinstance(value, set | frozenset)
        self.is_map = isinstance(value, Mapping) and not (has_typed_dicts and all(type(it) is str for it in value))
        self.is_object = isinstance(json, dict) and not self.is_map
        self.members: dict[str, ValueNode] = {}
        self.elements: list[ValueNode] = []
        # `align_node` sets the next three. This is the object that the node was decoded from.
        self.stored_json: dict[str, Any] = {}
        self.unknown_fields: dict[str, Any] = {}
        # Stored elements and entries that reading has changed, merged or dropped.
        self.lost_children: list[ValueNode] = []
        if isinstance(json, dict):
            members = pair_members(value, json)
            for name, member in json.items():
                self.members[name] = ValueNode(member, members.get(name), find_original, has_typed_dicts, self)
        elif isinstance(json, list):
            is_sequence = isinstance(value, list | tuple | deque | set | frozenset) and len(value) == len(json)
            items: Iterable[object] = value if is_sequence else [None] * len(json)  # type: ignore[assignment]
            for element, item in zip(json, items, strict=True):
                self.elements.append(ValueNode(element, item, find_original, has_typed_dicts, self))

    @cached_property
    def content(self) -> Hashable:
        """Equal for equal nodes, in any order of a set's elements."""
        if isinstance(self.json, dict):
            return "object", frozenset((name, it.content) for name, it in self.members.items())
        if isinstance(self.json, list):
            return "array", (frozenset if self.is_set else tuple)(it.content for it in self.elements)
        return _normalize_scalar(self.json)

    @property
    def value_class(self) -> type | None:
        return type(self.value) if is_class_instance(self.value) else None

    def get_identity(self, field: str) -> Hashable:
        member = self.members.get(field)
        return None if not member or member.json is None else member.content

    def get_children(self) -> Iterable["ValueNode"]:
        return self.members.values() if self.members else self.elements

    def list_nodes(self) -> Iterator["ValueNode"]:
        """Yields this node and all below it, also the lost ones."""
        yield self
        for child in (*self.get_children(), *self.lost_children):
            yield from child.list_nodes()

    def contains_unknown_fields(self) -> bool:
        return any(it.unknown_fields for it in self.list_nodes())

    def find_member(self, stored_name: str) -> "ValueNode | None":
        value_class = self.value_class
        alias = get_class_format(value_class).aliases.get(stored_name) if value_class else None
        return self.members.get(stored_name) or (self.members.get(alias) if alias else None)


def align_node(stored: Any, known: ValueNode) -> None:
    """Adds the unknown fields of `stored` to `known`, which was decoded from it."""
    if isinstance(stored, list) and isinstance(known.json, list):
        _align_children(stored, known.elements, known, keeps_order=not known.is_set)
    elif isinstance(stored, dict) and isinstance(known.json, dict):
        known.stored_json = stored
        read_names = get_class_format(known.value_class).aliases if known.value_class else {}
        other_entries = []
        for name, value in stored.items():
            member = known.find_member(name)
            if member and (name in known.members or read_names[name] not in stored):
                align_node(value, member)
            elif known.is_map:
                other_entries.append(value)  # The type spells its key differently.
            elif name not in read_names:
                known.unknown_fields[name] = value
        if other_entries:
            _align_children(
                other_entries, [it for name, it in known.members.items() if name not in stored], known, True
            )


def _align_children(stored: list[Any], nodes: list[ValueNode], parent: ValueNode, keeps_order: bool) -> None:
    """A set or a validator can reorder or filter the elements, so their known fields identify them."""
    if not any(isinstance(it, dict | list) for it in stored):
        return
    groups = [(stored, nodes)]
    if not (keeps_order and _are_compatible(stored, nodes)):
        groups = _group_by_scalars(stored, nodes)
    for elements, candidates in groups:
        if len(elements) == len(candidates) == 1 or _are_compatible(elements, candidates):
            for element, node in zip(elements, candidates, strict=True):
                align_node(element, node)
            continue
        matches = [[node for node in candidates if _is_compatible(it, node)] for it in elements]
        for element, found in zip(elements, matches, strict=True):
            if len(found) == 1 and sum(found[0] in it for it in matches) == 1:
                align_node(element, found[0])
            elif lost := _project_node(element, candidates or nodes, parent):
                parent.lost_children.append(lost)


def _group_by_scalars(stored: list[Any], nodes: list[ValueNode]) -> list[tuple[list[Any], list[ValueNode]]]:
    """Groups both sides by the scalar fields whose spelling the type keeps."""
    stored_scalars = [dict(_list_scalars(it)) for it in stored]
    known_scalars = [dict(_list_scalars(it.json)) for it in nodes]
    paths = [
        path
        for path in {path for it in known_scalars for path in it}
        if {it.get(path) for it in known_scalars} <= {it.get(path) for it in stored_scalars}
        # A default can replace an absent field.
        and not ({it.get(path) for it in stored_scalars} - {it.get(path) for it in known_scalars}) & {None}
    ]
    groups: defaultdict[Hashable, tuple[list[Any], list[ValueNode]]] = defaultdict(lambda: ([], []))
    for element, scalars in zip(stored, stored_scalars, strict=True):
        groups[tuple(map(scalars.get, paths))][0].append(element)
    for node, scalars in zip(nodes, known_scalars, strict=True):
        groups[tuple(map(scalars.get, paths))][1].append(node)
    return list(groups.values())


def _list_scalars(json: object, path: _ScalarPath = ()) -> Iterator[tuple[_ScalarPath, Hashable]]:
    if isinstance(json, dict):
        for name, member in json.items():
            yield from _list_scalars(member, (*path, name))
    else:
        yield path, _collect_scalars(json) if isinstance(json, list) else _normalize_spelling(json)


def _collect_scalars(elements: list[Any]) -> Hashable:
    """Returns the scalar elements, in any order."""
    return frozenset(_normalize_spelling(it) for it in elements if not isinstance(it, dict | list))


def _are_compatible(stored: list[Any], nodes: list[ValueNode]) -> bool:
    return len(stored) == len(nodes) and all(map(_is_compatible, stored, nodes))


def _is_compatible(stored: Any, known: ValueNode) -> bool:
    """Whether the fields that both have are equal."""
    if isinstance(stored, dict) and isinstance(known.json, dict):
        if known.is_map and stored.keys() != known.members.keys():
            return False
        return all(_is_compatible(it, member) for name, it in stored.items() if (member := known.find_member(name)))
    if isinstance(stored, list) and len(stored) == len(known.elements) and known.is_set:
        return _collect_scalars(stored) == _collect_scalars(known.json)
    if isinstance(stored, list):
        return isinstance(known.json, list) and _are_compatible(stored, known.elements)
    return not isinstance(stored, dict) and _normalize_spelling(stored) == _normalize_spelling(known.json)


def _project_node(stored: Any, samples: list[ValueNode], parent: ValueNode) -> ValueNode | None:
    """For JSON without a decoded value: a field is unknown if the most similar of `samples` lacks it."""
    samples = [it for it in samples if type(it.json) is type(stored)]
    if not samples or not isinstance(stored, dict | list):
        return None
    node = ValueNode(type(stored)(), None, lambda it: it, False, parent)
    if isinstance(stored, list) or samples[0].is_map:
        children = [child for it in samples for child in it.get_children()]
        node.is_map = isinstance(stored, dict)
        items = stored.values() if isinstance(stored, dict) else stored
        node.lost_children = [lost for it in items if (lost := _project_node(it, children, node))]
        return node
    sample = max(samples, key=lambda it: len(it.members.keys() & stored.keys()))
    for name, value in stored.items():
        if not (member := sample.find_member(name)):
            node.unknown_fields[name] = value
        elif lost := _project_node(value, [member, *(it.members[name] for it in samples if name in it.members)], node):
            node.members[name] = lost
    return node


def _normalize_scalar(json: object) -> Hashable:
    """True equals 1 in Python, and a float does not equal the Decimal of its text."""
    return (
        ("number", Decimal(repr(json)))
        if type(json) in (int, float)
        else ("number" if type(json) is Decimal else "", json)
    )


def _normalize_spelling(json: object) -> Hashable:
    """The SDKs write a time with different numbers of trailing zeros."""
    return _normalize_scalar(_TRAILING_ZEROS.sub(_remove_zeros, json) if isinstance(json, str) else json)


def _remove_zeros(fraction: re.Match[str]) -> str:
    return fraction[0].rstrip("0").removesuffix(".")


def _is_object(value: object) -> bool:
    return isinstance(value, Mapping) or is_class_instance(value)
