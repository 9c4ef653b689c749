from typing import Any, NamedTuple, TypeVar, overload

from surety._host.state_cache import HostState, OutdatedValue
from surety._host.unknown_fields import UnknownFields, has_unknown_fields
from surety._state_key import StateKey

T = TypeVar("T")


class _Write(NamedTuple):
    key: StateKey[Any]
    # Empty for a removal.
    text: bytes
    follows_removal: bool


class _Read(NamedTuple):
    key: StateKey[Any]
    has_unknown_fields: bool


class StateTransaction:
    """One processor's state in one stream. It may be used only until the handler has returned."""

    def __init__(self, state: HostState) -> None:
        self._state = state
        self._reads: dict[str, _Read] = {}
        self._writes: dict[str, _Write] = {}
        self._unknown_fields: UnknownFields | None = None
        self._has_read_state = False
        self._is_closed = False

    @overload
    def get(self, key: StateKey[T]) -> T | None: ...

    @overload
    def get(self, key: StateKey[T], default: T) -> T: ...

    def get(self, key: StateKey[T], default: T | None = None) -> T | None:
        """Returns a fresh copy, or `default` if the key is absent. A change to it takes effect only with `set`."""
        self._require_open()
        self._has_read_state = True
        if write := self._writes.get(key.name):
            return key.decode_value(write.text) if write.text else default
        text = self._state.get(key.name)
        if text is None:
            return default
        value = key.decode_value(text)
        read = _Read(key, not isinstance(text, OutdatedValue) and has_unknown_fields(key, text, value))
        self._reads[key.name] = read
        if read.has_unknown_fields:
            self._track_unknown_fields().record_read(key, value)
        return value

    def set(self, key: StateKey[T], value: T) -> None:
        """Raises ValueError if `get` would not return an equal value."""
        self._require_open()
        previous = self._writes.get(key.name)
        self._writes[key.name] = _Write(key, key.encode_value(value), bool(previous and previous.follows_removal))
        if self._unknown_fields:
            self._unknown_fields.record_write(key, value)

    def remove(self, key: StateKey[Any]) -> None:
        self._require_open()
        self._writes[key.name] = _Write(key, b"", True)

    def get_state_key_names(self) -> list[str]:
        self._require_open()
        self._has_read_state = True
        texts = self._state | {name: write.text for name, write in self._writes.items()}
        return sorted(name for name, text in texts.items() if text)

    def _close(self) -> None:
        self._is_closed = True

    def _require_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("context: used after its event ended or timed out. Await every task in the handler")

    def _finish_changes(self) -> HostState:
        """Returns the net changes, with the stored fields that the types lack, or raises if that could be wrong."""
        self._close()
        for name, write in self._writes.items():
            self._inspect_replaced_value(write, self._reads.get(name))
        texts = {name: write.text for name, write in self._writes.items()}
        if self._unknown_fields and texts:
            for name, read in self._reads.items():
                if read.has_unknown_fields and name not in texts:
                    self._unknown_fields.add_stored_value(read.key, self._state[name], is_replaced=False)
            texts |= self._unknown_fields.merge_values({it.key: it.text for it in self._writes.values() if it.text})
        return {name: text for name, text in texts.items() if text != self._state.get(name, b"")}

    def _select_stored_key(self, written_key: StateKey[Any], read_key: StateKey[Any]) -> StateKey[Any]:
        """Returns the key whose type decides which fields of a replaced value are unknown."""
        return written_key

    def _inspect_replaced_value(self, write: _Write, read: _Read | None) -> None:
        text = self._state.get(write.key.name)
        if text is None or isinstance(text, OutdatedValue) or not (read or write.text):
            return
        key = self._select_stored_key(write.key, read.key) if read else write.key
        if read and read.key.codec is key.codec:
            is_affected = read.has_unknown_fields
        elif text.lstrip()[:1] not in (b"{", b"["):
            return
        else:
            try:
                value = key.decode_value(text)
            except ValueError as error:
                if write.follows_removal:
                    return
                raise ValueError(
                    f'state "{key.name}": the stored value does not match the type, so set could lose its fields. '
                    "Convert it in migrate_state, or call remove first"
                ) from error
            is_affected = has_unknown_fields(key, text, value)
        if is_affected:
            self._track_unknown_fields().add_stored_value(key, text, is_replaced=True)

    def _track_unknown_fields(self) -> UnknownFields:
        self._unknown_fields = self._unknown_fields or UnknownFields()
        return self._unknown_fields
