from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Literal

from surety._host.state_cache import HostState
from surety._host.transaction import StateTransaction
from surety._json import format_data, format_payload
from surety._protocol import EventOutput, ObligationRequest
from surety._validation import convert_duration, convert_time, require_choice, require_text

NO_EXPIRY = timedelta.max
"""As a `ttl`, it overrides the provider's `default_ttl`."""

# The built-in provider whose effect is an append.
_STREAMS_PROVIDER = "surety.streams"

# Which output of an event the node keeps, beside its state changes.
KeptOutput = Literal["all", "timers", "none"]


class ProcessorContext(StateTransaction):
    """Collects an event's state changes and output, which are committed together or not at all."""

    def __init__(self, state: HostState, timer_names: Sequence[str], offset: int, kept_output: KeptOutput) -> None:
        super().__init__(state)
        self._timer_names = timer_names
        self._kept_output = kept_output
        self._output = EventOutput(source_offset=offset)

    @property
    def is_rebuilding(self) -> bool:
        """Whether the event was processed before or imported, so that it causes no effect."""
        return self._kept_output != "all"

    def record_obligation(
        self,
        *,
        provider: str,
        target: str,
        payload: object,
        operation: str | None = None,
        ttl: timedelta | None = None,
        not_before: datetime | None = None,
        account: str | None = None,
        supersede_key: str | None = None,
        tag: str | None = None,
        overdue_policy: Literal["finish", "wait"] | None = None,
    ) -> None:
        """Records a side effect that Surety carries out exactly once.

        Args:
            provider: A name in the cluster's configuration.
            target: The effects of one stream, provider and target are issued in the order recorded.
            payload: JSON values, or whatever pydantic serializes.
            operation: Selects an operation of a `rest` provider.
            ttl: It expires this long after `event.time`. Default: the provider's `default_ttl`.
            not_before: Delays it, and so every later obligation for its target.
            account: Uses the credentials and limits of one of the provider's accounts.
            supersede_key: Expires this processor's older open obligation with the key.
            tag: Repeated in the outcome.
            overdue_policy: When it is overdue, in doubt, and absence cannot be proven, `finish` resends it.
        """
        self._require_open()
        # The protocol reads an empty text as an absent one.
        for name, text in (
            ("operation", operation),
            ("account", account),
            ("supersede_key", supersede_key),
            ("tag", tag),
        ):
            if text == "":
                raise ValueError(f"{name}: must not be empty")
        policy = None
        if overdue_policy is not None:
            policy = f"OVERDUE_POLICY_{require_choice(overdue_policy, 'overdue_policy', ('finish', 'wait')).upper()}"
        request = ObligationRequest(
            provider=require_text(provider, "provider"),
            target=require_text(target, "target"),
            payload_json=format_payload(payload),
            operation=operation,
            account=account,
            supersede_key=supersede_key,
            tag=tag,
            when_overdue_in_doubt=policy,
        )
        if ttl == NO_EXPIRY:
            request.never_expires = True
        elif ttl is not None:
            request.ttl_ms = convert_duration(ttl, "ttl")
        if not_before is not None:
            request.not_before_ms, request.not_before_rounding_ns = convert_time(not_before, "not_before")
        self._output.obligations.append(request)

    def cancel_obligation(self, supersede_key: str) -> None:
        """Expires this processor's open obligation with the key, unless its effect has happened."""
        self._require_open()
        if not require_text(supersede_key, "supersede_key"):
            raise ValueError("supersede_key: must not be empty")
        self._output.cancelled_supersede_keys.append(supersede_key)
        # A node applies cancellations before obligations, so it would not cancel these.
        obligations = self._output.obligations
        for index in reversed(range(len(obligations))):
            if obligations[index].supersede_key == supersede_key:
                del obligations[index]

    def emit_event(self, event_type: str, data: object) -> None:
        """Appends an event to the same stream."""
        self._require_open()
        self._output.emitted_events.add(type=require_text(event_type, "event_type"), data=format_data(data))

    def send_event(self, stream: str, event_type: str, data: object, *, tag: str | None = None) -> None:
        """Appends an event to another stream exactly once, in order for each pair of streams. It has an outcome."""
        operation = require_text(event_type, "event_type")
        format_data(data)  # Unlike a payload, it must be read back equal.
        self.record_obligation(provider=_STREAMS_PROVIDER, target=stream, operation=operation, payload=data, tag=tag)

    def set_timer(self, name: str, due_at: datetime, data: object = None) -> None:
        """Replaces the timer with that name, which `timer_names` must match."""
        self._require_open()
        require_text(name, "name")
        if not any(name.startswith(it[:-1]) if it.endswith("*") else name == it for it in self._timer_names):
            raise ValueError(f"name: expected one of timer_names, which is {list(self._timer_names)}, actual {name!r}")
        due_at_ms, rounding_ns = convert_time(due_at, "due_at")
        data_json = b"" if data is None else format_data(data)
        self._output.timer_changes.add(
            name=name, due_at_ms=due_at_ms, due_at_rounding_ns=rounding_ns, data_json=data_json
        )

    def cancel_timer(self, name: str) -> None:
        self._require_open()
        self._output.timer_changes.add(name=require_text(name, "name"))

    def _finish_output(self) -> tuple[EventOutput, int]:
        """Returns the output that the node keeps, and its number of items."""
        output = self._output
        if self._kept_output != "all":
            timer_changes = output.timer_changes if self._kept_output == "timers" else ()
            output = EventOutput(source_offset=output.source_offset, timer_changes=timer_changes)
        output.ignores_state = not self._has_read_state
        lists = (output.cancelled_supersede_keys, output.obligations, output.emitted_events, output.timer_changes)
        return output, sum(map(len, lists))


class MigrationContext(StateTransaction):
    """Collects the changes of a migration, which are committed with those of the next event."""

    def __init__(self, state: HostState, stream: str, stored_state_version: int) -> None:
        super().__init__(state, is_migration=True)
        self.stream = stream
        self.stored_state_version = stored_state_version
