"""The rules for stored fields that a key's type lacks. docs/reference/worker-protocol.md states them."""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from surety._host.field_merge import FieldMerge, KeptField
from surety._host.location import Location
from surety._host.state_cache import HostState, OutdatedValue
from surety._host.value_node import ValueNode, align_node
from surety._json import format_json, parse_json
from surety._state_key import StateKey

# No field of a scalar, an object or a list of those accepts it.
_INVALID_VALUE: object = [[{}]]


class _StoredValue(NamedTuple):
    key: StateKey[Any]
    # These two are None if the type of `key` has every stored field.
    json: Any = None
    known: ValueNode | None = None


class _Write(NamedTuple):
    key: StateKey[Any]
    # None for a removal, and unless the call had read an unknown field before.
    written: ValueNode | None
    follows_removal: bool


class UnknownFields:
    """Protects the unknown fields during one call. Unless a stored value has one, it builds no tree.

    Args:
        is_migration: Whether the key that has read a value decides which fields are known, not the one that sets it.
    """

    def __init__(self, state: HostState, is_migration: bool) -> None:
        self._state = state
        self._is_migration = is_migration
        self._reads: dict[str, _StoredValue] = {}
        self._writes: dict[str, _Write] = {}
        self._has_read_unknown_field = False
        # By id, each object of a repeated read, and that of the first. The reference keeps the id from being reused.
        self._originals: dict[int, tuple[object, object]] = {}

    def record_read(self, key: StateKey[Any], value: object) -> None:
        """`value` was decoded from the committed state."""
        read = self._find_unknown_fields(key, value)
        previous = self._find_read(key)
        self._has_read_unknown_field |= bool(read.known)
        if previous and previous.key.codec is key.codec and previous.known and read.known:
            self._link_copies(previous.known, read.known)
        else:
            self._reads[key.name] = read

    def record_repeated_read(self, key: StateKey[Any], value: object) -> None:
        """`value` was decoded from what this call has set."""
        write = self._writes[key.name]
        if write.written and write.key.codec is key.codec:
            self._link_copies(write.written, self._trace_value(key, value, key.codec.encode_value(value)))

    def record_write(self, key: StateKey[Any], value: object, text: bytes) -> None:
        """`text` is empty for a removal."""
        previous = self._writes.get(key.name)
        written = self._trace_value(key, value, text) if text and self._has_read_unknown_field else None
        self._writes[key.name] = _Write(key, written, not text or bool(previous and previous.follows_removal))

    def merge_changes(self, texts: Mapping[str, bytes]) -> dict[str, bytes]:
        """Returns those of the written `texts` that keep unknown fields, with them. Raises if one could be lost."""
        replaced = {name: self._inspect_replaced_value(write, texts[name]) for name, write in self._writes.items()}
        if not any(texts.values()) or not (
            self._has_read_unknown_field or any(it and it.known for it in replaced.values())
        ):
            return {}
        stored_values = self._reads | {name: it for name, it in replaced.items() if it and it.known}
        merge = FieldMerge(self._is_migration)
        for name, read in self._reads.items():
            if read.known:
                merge.add_read_value(read.known, self._create_root(name, read.key))
        written_nodes = {}
        for name, write in self._writes.items():
            stored, written = replaced[name], write.written
            known = stored and (stored.known or self._trace_text(stored.key, self._state[name]))
            if texts[name]:
                written = written_nodes[name] = written or self._trace_text(write.key, texts[name])
            merge.merge_value(known, written, self._create_root(name, stored.key if stored else write.key))
        merge.finish_merge()
        for stored in stored_values.values():
            if stored.known:
                sources = set(stored.known.list_nodes())
                _refuse_read_fields(stored, [it for it in merge.kept_fields if it.source in sources])
        fields_by_target: dict[ValueNode, list[KeptField]] = {}
        for field in merge.kept_fields:
            fields_by_target.setdefault(field.target, []).append(field)
        merged = {}
        for name, written in written_nodes.items():
            key = self._writes[name].key
            if fields := list(
                _copy_fields(written, Location(name, key.base_name, key.removed_fields, ()), fields_by_target)
            ):
                merged[name] = self._encode_merged_value(key, written, fields)
        return merged

    def _find_read(self, key: StateKey[Any]) -> _StoredValue | None:
        """Returns the read that shows which stored fields the writing `key` lacks."""
        read = self._reads.get(key.name)
        return read if read and (self._is_migration or read.key.codec is key.codec) else None

    def _inspect_replaced_value(self, write: _Write, written_text: bytes) -> _StoredValue | None:
        """Returns None if nothing in the stored value can be kept or lost."""
        key = write.key
        text = self._state.get(key.name)
        if text is None or not (written_text or key.name in self._reads):
            return None
        if read := self._find_read(key):
            return read
        if text.lstrip()[:1] not in (b"{", b"[") or not _may_keep_fields(key, text):
            return None
        try:
            value = key.decode_value(text)
        except ValueError as error:
            if write.follows_removal or isinstance(text, OutdatedValue):
                return None
            raise ValueError(
                f'state "{key.name}": the stored value does not match the type, so set could lose its fields. '
                "Convert it in migrate_state, or call remove first"
            ) from error
        return self._find_unknown_fields(key, value)

    def _find_unknown_fields(self, key: StateKey[Any], value: object) -> _StoredValue:
        text = self._state[key.name]
        if b"{" not in text or not _may_keep_fields(key, text):
            return _StoredValue(key)
        known_text = key.codec.encode_value(value)
        if known_text == text or (json := parse_json(text)) == parse_json(known_text):
            return _StoredValue(key)
        known = self._trace_value(key, value, known_text)
        align_node(json, known)
        return _StoredValue(key, json, known) if known.contains_unknown_fields() else _StoredValue(key)

    def _create_root(self, name: str, stored_key: StateKey[Any]) -> Location:
        """The declarations are those of the key that sets the value, and in a migration also of `stored_key`."""
        key = self._writes[name].key if name in self._writes else stored_key
        keys = [key, stored_key] if self._is_migration else [key]
        return Location(
            name,
            key.base_name,
            [path for it in keys for path in it.removed_fields],
            [path for it in keys for path in it.stable_identities],
            isinstance(self._state.get(name), OutdatedValue),
        )

    def _encode_merged_value(self, key: StateKey[Any], written: ValueNode, fields: list[KeptField]) -> bytes:
        text = format_json(written.json)
        cause = None
        try:
            if self._trace_text(key, text).content == written.content:
                return text
        except ValueError as error:
            cause = error
        raise fields[0].location.create_error("keeping it would change the value that was set") from cause

    def _trace_text(self, key: StateKey[Any], text: bytes) -> ValueNode:
        value = key.decode_value(text)
        return self._trace_value(key, value, key.codec.encode_value(value))

    def _trace_value(self, key: StateKey[Any], value: object, text: bytes) -> ValueNode:
        def find_original(instance: object) -> object:
            return self._originals.get(id(instance), (None, instance))[1]

        return ValueNode(parse_json(text), value, find_original, "typed-dict" in key.codec.schema_types)

    def _link_copies(self, original: ValueNode, copy: ValueNode) -> None:
        if original.content != copy.content:
            return
        if original.instance is not None and copy.instance is not None:
            self._originals[id(copy.value)] = (copy.value, original.instance)
        for name, member in original.members.items():
            self._link_copies(member, copy.members[name])
        copies = copy.elements
        if original.is_set:
            copies_by_content = {it.content: it for it in copies}
            copies = [copies_by_content[it.content] for it in original.elements]
        for pair in zip(original.elements, copies, strict=True):
            self._link_copies(*pair)


def _may_keep_fields(key: StateKey[Any], stored_text: bytes) -> bool:
    return not isinstance(stored_text, OutdatedValue) or bool(key.stable_identities)


def _copy_fields(
    written: ValueNode, location: Location, fields_by_target: Mapping[ValueNode, list[KeptField]]
) -> Iterator[KeptField]:
    """Adds to the JSON of `written`, and yields, the kept fields that its own key does not declare as removed."""
    for field in fields_by_target.get(written, ()):
        if not location.enter_member(written, field.name).is_removed():
            written.json[field.name] = field.source.unknown_fields[field.name]
            yield field
    for child, child_location in location.list_children(written):
        yield from _copy_fields(child, child_location, fields_by_target)


def _refuse_read_fields(stored: _StoredValue, fields: list[KeptField]) -> None:
    """A validator can read a field that the type writes under another name. Kept, it would become stale."""
    fields = [it for it in fields if it.source.unknown_fields[it.name] is not None]
    if not fields or not _reads_any_field(stored, fields):
        return
    while len(fields) > 1:
        half = fields[: len(fields) // 2]
        fields = half if _reads_any_field(stored, half) else fields[len(half) :]
    raise fields[0].location.create_error("a validator reads it, so it would become stale")


def _reads_any_field(stored: _StoredValue, fields: list[KeptField]) -> bool:
    """Whether the stored value becomes invalid with `fields`."""
    for field in fields:
        field.source.stored_json[field.name] = _INVALID_VALUE
    try:
        stored.key.decode_value(format_json(stored.json))
    except Exception:  # A validator can raise anything.
        return True
    finally:
        for field in fields:
            field.source.stored_json[field.name] = field.source.unknown_fields[field.name]
    return False
