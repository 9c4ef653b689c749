import time
from collections import OrderedDict
from collections.abc import Mapping
from typing import NamedTuple

from surety._protocol import Delivery

# One processor's JSON values in one stream, by key. In a change, an empty value removes its key.
HostState = dict[str, bytes]

# A smaller state travels with each delivery.
MAX_UNCACHED_STATE_BYTES = 16 << 10
# The memory that an entry takes beside its key and value.
_ENTRY_OVERHEAD_BYTES = 160


class OutdatedValue(bytes):
    """A value that release 0.3.0 stored for a lower version, which keeps unknown fields only by a declared identity."""


def apply_changes(state: HostState, changes: Mapping[str, bytes]) -> HostState:
    for key, text in changes.items():
        if text:
            state[key] = text
        else:
            state.pop(key, None)
    return state


class _CachedState(NamedTuple):
    state: HostState
    epoch: int
    byte_count: int
    used_at: float


class StateCache:
    """The states that deliveries omit, in the order of their last use."""

    def __init__(self, max_bytes: float) -> None:
        self._states: OrderedDict[tuple[int, str, str], _CachedState] = OrderedDict()
        self._max_bytes = max_bytes
        self._byte_count = 0

    def take_state(self, delivery: Delivery, version: int) -> HostState | None:
        """Returns the state that `delivery` starts from, if it is included or cached. The caller owns it."""
        cached = self._remove_state((delivery.partition, delivery.processor_id, delivery.stream))
        if not delivery.state_included:
            return cached.state if cached and cached.epoch == delivery.base_epoch else None
        state = {}
        for entry in delivery.state:
            is_outdated = entry.HasField("writer_version") and entry.writer_version < version
            state[entry.key] = OutdatedValue(entry.value_json) if is_outdated else entry.value_json
        return state

    def put_state(self, delivery: Delivery, state: HostState, processed_count: int) -> None:
        """Keeps the state that `delivery` has produced, unless the node includes it in the next one."""
        byte_count = sum(map(len, state)) + sum(map(len, state.values())) + len(state) * _ENTRY_OVERHEAD_BYTES
        # The node counts the bytes differently, so the threshold here is lower.
        if delivery.state_included and byte_count <= MAX_UNCACHED_STATE_BYTES // 2:
            return
        cache_key = (delivery.partition, delivery.processor_id, delivery.stream)
        epoch = delivery.epoch if processed_count > 0 else delivery.base_epoch
        self._remove_state(cache_key)
        self._states[cache_key] = _CachedState(state, epoch, byte_count, time.monotonic())
        self._byte_count += byte_count
        self.evict_states(float("inf"))

    def evict_states(self, idle_seconds: float) -> None:
        """Evicts the states that are past the budget, or unused for `idle_seconds`."""
        min_used_at = time.monotonic() - idle_seconds
        while self._states:
            cache_key, oldest = next(iter(self._states.items()))
            if self._byte_count <= self._max_bytes and oldest.used_at >= min_used_at:
                return
            self._remove_state(cache_key)

    def _remove_state(self, cache_key: tuple[int, str, str]) -> _CachedState | None:
        cached = self._states.pop(cache_key, None)
        if cached:
            self._byte_count -= cached.byte_count
        return cached
