import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from surety._field_path import FieldPath, escape_name
from surety._host.value_node import ValueNode

_KEY_IDENTITY = "@key"


@dataclass(frozen=True)
class Location:
    """A position in one state value, and what its key declares for it."""

    key_name: str
    base_name: str
    removed_fields: Sequence[FieldPath]
    stable_identities: Sequence[FieldPath]
    # Whether release 0.3.0 stored the value for a lower version.
    is_outdated: bool = False
    # The JSON names that lead to it.
    names: tuple[str, ...] = ()
    # The declaration that selects it, with * for a map key.
    path: str = ""

    @property
    def type_path(self) -> tuple[str, str]:
        """Equal for the positions that one declaration of a field's type covers."""
        return self.base_name, self.path

    def enter_member(self, parent: ValueNode, name: str) -> "Location":
        segment = "*" if parent.is_map else escape_name(name)
        return replace(self, names=(*self.names, name), path=f"{self.path}.{segment}" if self.path else segment)

    def enter_element(self) -> "Location":
        return replace(self, path=self.path + "[]")

    def list_children(self, node: ValueNode) -> Iterator[tuple[ValueNode, "Location"]]:
        """Yields the children of `node`, which is here, that can have objects in them."""
        for name, member in node.members.items():
            if isinstance(member.json, dict | list):
                yield member, self.enter_member(node, name)
        for element in node.elements:
            if isinstance(element.json, dict | list):
                yield element, self.enter_element()

    def is_removed(self) -> bool:
        """Whether the unknown field here is dropped. Release 0.3.0 let a higher version drop any."""
        if any(it.matches_names(self.names) for it in self.removed_fields):
            return True
        paths = self.stable_identities
        return self.is_outdated and not any(
            it.matches_names(self.names[:-1]) or it.matches_names(self.names) for it in paths
        )

    def is_stable(self) -> bool:
        """Whether an object that replaces the one here describes the same entity."""
        return self.is_identified_by_key() or any(it.identity_field is None for it in self._list_identities())

    def has_stable_index(self, step_count: int = 0) -> bool:
        """Whether an index identifies the element that is `step_count` names above this position."""
        return any(it.identity_field is None and it.names_elements(step_count) for it in self._list_identities())

    def is_identified_by_key(self) -> bool:
        """Whether an object under another state key or map key is another entity."""
        return not self.path.endswith("[]") and any(
            it.identity_field == _KEY_IDENTITY for it in self._list_identities()
        )

    def find_identity_field(self, node: ValueNode) -> str | None:
        """Returns the declared identity field of the object `node`, unless that has no value."""
        names = (it.identity_field for it in self._list_identities())
        return next((it for it in names if it in node.members and node.members[it].json is not None), None)

    def create_error(self, reason: str, object_path: str | None = None) -> ValueError:
        """Creates the failure for the unknown field here. An identity at `object_path` could keep that field."""
        message = (
            f'state "{self.key_name}": the stored field "{".".join(map(escape_name, self.names))}" is not in the type, '
            f"and {reason}. Add it to the type, or declare removed_fields={json.dumps([self.path])} to drop it"
        )
        if object_path is None:
            return ValueError(message)
        condition = "that object always describes the same entity"
        if object_path.endswith("[]"):
            condition = "the list is only edited in place and appended to"
        field_identity = object_path.removesuffix("[]") + "[FIELD]"
        return ValueError(
            f"{message}. To keep it, declare stable_identity={json.dumps([field_identity])} "
            f"if FIELD identifies the object, or stable_identity={json.dumps([object_path])} if {condition}"
        )

    def _list_identities(self) -> Iterator[FieldPath]:
        return (it for it in self.stable_identities if it.matches_names(self.names))
