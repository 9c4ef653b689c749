from typing import Any, TypeVar, overload

from surety._host.state_cache import HostState
from surety._host.unknown_fields import UnknownFields
from surety._state_key import StateKey

T = TypeVar("T")


class StateTransaction:
    """One processor's state in one stream. It may be used only until the handler has returned."""

    def __init__(self, state: HostState, is_migration: bool = False) -> None:
        self._state = state
        # An empty value is a removal.
        self._writes: HostState = {}
        self._unknown_fields = UnknownFields(state, is_migration)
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
        text = self._writes.get(key.name, self._state.get(key.name))
        if not text:
            return default
        value = key.decode_value(text)
        if key.name in self._writes:
            self._unknown_fields.record_repeated_read(key, value)
        else:
            self._unknown_fields.record_read(key, value)
        return value

    def set(self, key: StateKey[T], value: T) -> None:
        """Raises ValueError if `get` would not return an equal value."""
        self._require_open()
        text = self._writes[key.name] = key.encode_value(value)
        self._unknown_fields.record_write(key, value, text)

    def remove(self, key: StateKey[Any]) -> None:
        self._require_open()
        self._writes[key.name] = b""
        self._unknown_fields.record_write(key, None, b"")

    def get_state_key_names(self) -> list[str]:
        self._require_open()
        self._has_read_state = True
        texts = self._state | self._writes
        return sorted(name for name, text in texts.items() if text)

    def _close(self) -> None:
        self._is_closed = True

    def _require_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("context: used after its event ended or timed out. Await every task in the handler")

    def _finish_changes(self) -> HostState:
        """Returns the net changes, with the stored fields that the types lack, or raises if that could be wrong."""
        self._close()
        texts = self._writes | self._unknown_fields.merge_changes(self._writes)
        return {name: text for name, text in texts.items() if text != self._state.get(name, b"")}
