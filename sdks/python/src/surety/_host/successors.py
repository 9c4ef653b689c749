from collections import defaultdict
from collections.abc import Hashable
from typing import NamedTuple

from surety._host.location import Location
from surety._host.value_node import ValueNode


class Successor(NamedTuple):
    """A written object that is new, or that differs from the stored one at its position."""

    node: ValueNode
    location: Location
    # The stored object at its position.
    replaced: ValueNode | None = None
    # Whether a declaration says that it is the entity of `replaced`.
    is_identified: bool = False


def have_same_type(first: ValueNode, first_location: Location, second: ValueNode, second_location: Location) -> bool:
    """The objects at one path have one type, even as different variants of a union."""
    has_same_class = first.value_class is not None and first.value_class is second.value_class
    return has_same_class or first_location.type_path == second_location.type_path


class Successors:
    """The written objects in which a removed one may live on."""

    def __init__(self, successors: list[Successor]) -> None:
        self._successors = successors
        self._instance_ids = {id(it.node.instance) for it in successors if it.node.instance is not None}
        self._identified: defaultdict[Hashable, list[Successor]] = defaultdict(list)
        self._by_identity: dict[str, defaultdict[Hashable, list[Successor]]] = {}
        by_shape: defaultdict[Hashable, list[Successor]] = defaultdict(list)
        for it in successors:
            if it.is_identified:
                self._identified[it.node.content].append(it)
            else:
                names = frozenset(name for name, member in it.node.members.items() if member.json is not None)
                by_shape[it.node.value_class, it.location.type_path, names].append(it)
        # Two stand for all of a shape, because only one of them can be an ancestor of a removed object.
        self._unidentified = [it for group in by_shape.values() for it in group[:2]]

    def contains_instance(self, removed: ValueNode) -> bool:
        return id(removed.instance) in self._instance_ids

    def may_contain_object(self, removed: ValueNode, location: Location) -> bool:
        for it in [*self._unidentified, *self._identified.get(removed.content, ())]:
            # The successor can have another class, as when an open invoice becomes a paid one.
            has_common_field = not it.node.members.keys().isdisjoint(removed.members)
            if have_same_type(removed, location, it.node, it.location) or (
                has_common_field and _is_unrelated(it, removed)
            ):
                return True
        return False

    def may_contain_identity(self, removed: ValueNode, location: Location, field: str) -> bool:
        """Whether an object has the value of `removed` in `field`, or one of its type has none."""
        equal = self._list_by_identity(removed, field)
        anonymous = [it for it in self._unidentified if it.node.get_identity(field) is None]
        return any(_is_unrelated(it, removed) for it in equal) or any(
            have_same_type(removed, location, it.node, it.location) for it in equal + anonymous
        )

    def contains_added_identity(self, removed: ValueNode, location: Location, field: str) -> bool:
        """Whether a new object of its type, without a stored counterpart, has the value of `removed` in `field`."""
        return any(
            not it.replaced and have_same_type(removed, location, it.node, it.location)
            for it in self._list_by_identity(removed, field)
        )

    def _list_by_identity(self, removed: ValueNode, field: str) -> list[Successor]:
        if field not in self._by_identity:
            self._by_identity[field] = defaultdict(list)
            for it in self._successors:
                self._by_identity[field][it.node.get_identity(field)].append(it)
        return self._by_identity[field].get(removed.get_identity(field), [])


def _is_unrelated(successor: Successor, removed: ValueNode) -> bool:
    """Whether `successor` is neither declared to be another entity, nor an object around `removed`."""
    ancestor = removed.parent
    while ancestor and ancestor is not successor.replaced:
        ancestor = ancestor.parent
    return not successor.is_identified and not ancestor
