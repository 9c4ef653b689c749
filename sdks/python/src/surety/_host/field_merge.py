"""Decides the fate of each unknown field in the values that one call changes: it is kept, dropped, or the call fails.

sdks/value-cases.json has the cases that every SDK must decide alike.
"""

from collections import defaultdict
from collections.abc import Hashable
from typing import NamedTuple

from surety._host.location import Location
from surety._host.successors import Successor, Successors, have_same_type
from surety._host.value_node import ValueNode


class _Object(NamedTuple):
    node: ValueNode
    location: Location
    # The nearest written object around it.
    owner: ValueNode | None


class KeptField(NamedTuple):
    name: str
    source: ValueNode
    target: ValueNode
    location: Location


class FieldMerge:
    """`merge_value` pairs the objects at equal positions. `finish_merge` pairs removed and added ones, across keys."""

    def __init__(self, is_migration: bool) -> None:
        self.kept_fields: list[KeptField] = []
        self._is_migration = is_migration
        # By the id of their instances.
        self._read_objects: dict[int, _Object] = {}
        self._paired_nodes: set[ValueNode] = set()
        self._removed: list[_Object] = []
        self._added: list[_Object] = []
        self._successors: list[Successor] = []

    def add_read_value(self, known: ValueNode, location: Location) -> None:
        """The code can pass the objects in it on, to any position of any key."""
        if known.is_object and known.instance is not None:
            self._read_objects[id(known.instance)] = _Object(known, location, None)
        for child, child_location in location.list_children(known):
            self.add_read_value(child, child_location)

    def merge_value(self, known: ValueNode | None, written: ValueNode | None, root: Location) -> None:
        """None is an absent value."""
        self._merge_node(known, written, root, None)
        # A migration can convert an object to a scalar, a map or a list.
        is_converted = self._is_migration and written and not (known and type(known.json) is type(written.json))
        if written and is_converted and not any(it.is_object for it in written.list_nodes()):
            self._successors.append(Successor(written, root))

    def finish_merge(self) -> None:
        unpaired: list[_Object] = []
        while self._removed or self._added:
            unpaired += self._pair_by_identity()
            if not self._removed:
                added, self._added = self._added, []
                for node, location, _ in added:
                    self._successors.append(Successor(node, location))
                    for child, child_location in location.list_children(node):
                        self._merge_node(None, child, child_location, node)
        successors = Successors(self._successors)
        for node, location, _ in unpaired:
            self._check_removal(node, location, location.path, successors)

    def _merge_node(
        self, known: ValueNode | None, written: ValueNode | None, location: Location, owner: ValueNode | None
    ) -> None:
        source = written and self._find_source(written)
        if written and source and source.node is not known:
            self._replace_node(known, None, location, owner)
            self._merge_object(source.node, written, source.location)
        elif not known or not written:
            self._replace_node(known, written, location, owner)
        elif known.is_object and isinstance(written.json, dict):
            field = location.find_identity_field(known)
            if field and known.get_identity(field) != written.get_identity(field):
                self._replace_node(known, written, location, owner)
            else:
                self._merge_object(known, written, location)
        elif known.is_map and isinstance(written.json, dict):
            self._merge_members(known, written, location, owner)
        elif isinstance(known.json, list) and isinstance(written.json, list):
            self._merge_array(known, written, location, owner)
        else:
            self._replace_node(known, written, location, owner)

    def _find_source(self, written: ValueNode) -> _Object | None:
        """Returns the object that the code has read and passed on as `written`, unchanged."""
        source = self._read_objects.get(id(written.instance))
        return source if source and source.node.content == written.content else None

    def _merge_object(self, known: ValueNode, written: ValueNode, location: Location) -> None:
        self._paired_nodes.add(known)
        is_identified = bool(location.find_identity_field(known)) or location.is_stable()
        is_equal = known.content == written.content
        # A new instance can describe another entity, even if all of its known fields are equal.
        is_passed_on = is_equal and known.instance is not None and known.instance is written.instance
        if not is_equal:
            self._successors.append(Successor(written, location, known, is_identified))
        for name, value in known.unknown_fields.items():
            field = location.enter_member(known, name)
            if field.is_removed() or name in written.members:
                continue
            if is_identified or is_passed_on or field.is_stable():
                self.kept_fields.append(KeptField(name, known, written, field))
            elif value is not None:
                raise field.create_error("the event changes or replaces its object", location.path)
        self._merge_members(known, written, location, written)

    def _merge_members(self, known: ValueNode, written: ValueNode, location: Location, owner: ValueNode | None) -> None:
        _refuse_lost_children(known, location)
        for name in known.members | written.members:
            members = known.members.get(name), written.members.get(name)
            if any(it and isinstance(it.json, dict | list) for it in members):
                self._merge_node(*members, location.enter_member(known, name), owner)

    def _merge_array(self, known: ValueNode, written: ValueNode, location: Location, owner: ValueNode | None) -> None:
        _refuse_lost_children(known, location)
        location = location.enter_element()
        pairs = self._pair_elements(known, written, location)
        for element in written.elements:
            self._merge_node(pairs.get(element), element, location, owner)
        paired = set(pairs.values())
        for element in known.elements:
            if element not in paired:
                self._replace_node(element, None, location, owner)

    def _pair_elements(self, known: ValueNode, written: ValueNode, location: Location) -> dict[ValueNode, ValueNode]:
        """Returns the known element for each written one that is certain, or declared, to be it."""
        by_instance = {id(it.instance): it for it in known.elements if it.instance is not None}
        originals = {it: by_instance[id(it.instance)] for it in written.elements if id(it.instance) in by_instance}
        pairs = {it: old for it, old in originals.items() if it.content == old.content or location.is_stable()}
        if not known.contains_unknown_fields():
            # Nothing can be misplaced, and an equal element succeeds no other.
            by_content = {it.content: it for it in known.elements}
            return {it: by_content[it.content] for it in written.elements if it.content in by_content} | pairs
        indexes = {it: index for index, it in enumerate(known.elements)}
        has_shifted = len(written.elements) < len(known.elements) or any(
            indexes[originals[it]] != index for index, it in enumerate(written.elements) if it in originals
        )
        if not known.is_set and not has_shifted:
            for old, element in zip(known.elements, written.elements, strict=False):
                fields = (location.enter_member(old, name) for name in old.unknown_fields)
                if location.has_stable_index() or any(it.has_stable_index(1) for it in fields):
                    pairs[element] = old
        return pairs

    def _replace_node(
        self, known: ValueNode | None, written: ValueNode | None, location: Location, owner: ValueNode | None
    ) -> None:
        if known and known.is_object:
            self._removed.append(_Object(known, location, owner))
        elif known:
            self._removed += [_Object(it, _enter_lost_child(known, location), owner) for it in known.lost_children]
            for child, child_location in location.list_children(known):
                self._replace_node(child, None, child_location, owner)
        if written and written.is_object:
            self._added.append(_Object(written, location, owner))
        elif written:
            if written.is_map and self._is_migration:
                self._successors.append(Successor(written, location))
            for child, child_location in location.list_children(written):
                self._merge_node(None, child, child_location, owner)

    def _pair_by_identity(self) -> list[_Object]:
        """Merges each removed object with the only added one of its identity, type and owner. Returns the others."""
        removed, self._removed = self._removed, []
        unpaired = []
        sources: defaultdict[tuple[str, Hashable, ValueNode | None], list[_Object]] = defaultdict(list)
        for it in removed:
            if field := it.location.find_identity_field(it.node):
                sources[field, it.node.get_identity(field), it.owner].append(it)
            else:
                unpaired.append(it)
        targets = defaultdict(list)
        for field in {field for field, _, _ in sources}:
            for it in self._added:
                targets[field, it.node.get_identity(field), it.owner].append(it)
        taken_nodes = set()
        for key, objects in sources.items():
            for source in objects:
                rivals = [it for it in objects if self._have_same_type(source, it)]
                found = [it for it in targets[key] if self._have_same_type(source, it)]
                if len(rivals) == len(found) == 1 and found[0].node not in taken_nodes:
                    taken_nodes.add(found[0].node)
                    self._merge_object(source.node, found[0].node, source.location)
                else:
                    unpaired.append(source)
        self._added = [it for it in self._added if it.node not in taken_nodes]
        return unpaired

    def _have_same_type(self, first: _Object, second: _Object) -> bool:
        return self._is_migration or have_same_type(first.node, first.location, second.node, second.location)

    def _check_removal(self, known: ValueNode, location: Location, outer_path: str, successors: Successors) -> None:
        """Raises if a removed object with an unknown field may live on in another object."""
        if not known.contains_unknown_fields():
            return
        if self._is_migration:  # It can convert every name and every identity.
            may_live_on = bool(self._successors)
        elif field := location.find_identity_field(known):
            if not (may_live_on := successors.may_contain_identity(known, location, field)):
                return self._check_carried_objects(known, location, successors)
        elif location.is_identified_by_key():
            return self._check_carried_objects(known, location, successors)
        else:
            may_live_on = successors.may_contain_object(known, location)
        if known in self._paired_nodes and (self._is_migration or not location.find_identity_field(known)):
            return
        if may_live_on:
            _refuse_fields(known, location, "the event removes its object and adds or changes another", outer_path)
        for child in known.lost_children:
            self._check_removal(child, _enter_lost_child(known, location), outer_path, successors)
        for child, child_location in location.list_children(known):
            self._check_removal(child, child_location, outer_path, successors)

    def _check_carried_objects(self, known: ValueNode, location: Location, successors: Successors) -> None:
        """The entity of `known` is gone, but the code can have set an object in it, or a copy of that, elsewhere."""
        for child, child_location in location.list_children(known):
            field = child_location.find_identity_field(child) if child.is_object else None
            has_copy = field is not None and successors.contains_added_identity(child, child_location, field)
            if has_copy or (child not in self._paired_nodes and successors.contains_instance(child)):
                _refuse_fields(
                    child, child_location, "the event changes its object and moves it to another entity", None
                )
            self._check_carried_objects(child, child_location, successors)


def _enter_lost_child(parent: ValueNode, location: Location) -> Location:
    return location.enter_member(parent, "*") if parent.is_map else location.enter_element()


def _refuse_lost_children(parent: ValueNode, location: Location) -> None:
    for child in parent.lost_children:
        _refuse_lost_node(child, _enter_lost_child(parent, location))


def _refuse_lost_node(lost: ValueNode, location: Location) -> None:
    _refuse_fields(lost, location, "reading the collection changes, reorders or merges its elements", None)
    _refuse_lost_children(lost, location)
    for child, child_location in location.list_children(lost):
        _refuse_lost_node(child, child_location)


def _refuse_fields(known: ValueNode, location: Location, reason: str, object_path: str | None) -> None:
    for name, value in known.unknown_fields.items():
        field = location.enter_member(known, name)
        if value is not None and not field.is_removed():
            raise field.create_error(reason, object_path)
