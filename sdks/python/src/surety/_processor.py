import inspect
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal

from surety._event import Event
from surety._host.context import MigrationContext, ProcessorContext
from surety._validation import require_choice, require_integer, require_text, require_texts

Handler = Callable[[Event, ProcessorContext], Awaitable[None]]
MigrationHandler = Callable[[MigrationContext], Awaitable[None]]


@dataclass(frozen=True, eq=False, kw_only=True)
class Processor:
    """A processor's declarations and handlers. The decorator `processor` creates one, and describes the fields."""

    id: str
    start: Literal["earliest", "latest"]
    process: Handler
    event_types: Sequence[str] = ()
    timer_names: Sequence[str] = ()
    version: int = 1
    state_version: int = 1
    on_state_version_change: Literal["migrate", "rebuild"] | None = None
    migrate_state: MigrationHandler | None = None
    max_concurrency: int | None = None

    def __post_init__(self) -> None:
        """Checks what a node cannot."""
        require_text(self.id, "id")
        require_choice(self.start, "start", ("earliest", "latest"))
        require_texts(self.event_types, "event_types")
        require_texts(self.timer_names, "timer_names")
        require_integer(self.version, "version", 1)
        require_integer(self.state_version, "state_version", 1)
        if self.max_concurrency is not None:
            require_integer(self.max_concurrency, "max_concurrency", 1)
        if self.on_state_version_change is not None:
            require_choice(self.on_state_version_change, "on_state_version_change", ("migrate", "rebuild"))
        if (self.on_state_version_change == "migrate") != (self.migrate_state is not None):
            raise ValueError('migrate_state and on_state_version_change="migrate" require each other')
        for handler in (self.process, self.migrate_state or self.process):
            if not inspect.iscoroutinefunction(handler):
                raise TypeError(
                    f'processor "{self.id}": expected an async def, actual {handler!r}. '
                    "Call blocking code with asyncio.to_thread"
                )


def processor(
    *,
    id: str,
    start: Literal["earliest", "latest"],
    event_types: Sequence[str] = (),
    timer_names: Sequence[str] = (),
    version: int = 1,
    state_version: int = 1,
    on_state_version_change: Literal["migrate", "rebuild"] | None = None,
    migrate_state: MigrationHandler | None = None,
    max_concurrency: int | None = None,
) -> Callable[[Handler], Processor]:
    """Makes an async function a processor. It may run more than once for an event, and exactly one run is committed.

    Args:
        id: The permanent identity of cursors, state and idempotency keys.
        start: Whether it also gets the events that precede its first registration.
        event_types: Exact types, or prefixes that end in `*`. Default: all but the runtime's own.
        timer_names: The timers that the code sets and handles, in the same form.
        version: The highest version that has a worker gets the events.
        state_version: The format of the state. A higher one requires `on_state_version_change`.
        on_state_version_change: Whether `migrate_state` converts a stored state, or the events rebuild it.
            `"rebuild"` declares that the state depends only on the events, and that this code leaves no work
            pending that earlier code has done.
        migrate_state: Converts a state of a lower `state_version`.
        max_concurrency: The most events that one worker runs at once. Default: no limit.
    """
    return lambda process: Processor(
        id=id,
        start=start,
        process=process,
        event_types=event_types,
        timer_names=timer_names,
        version=version,
        state_version=state_version,
        on_state_version_change=on_state_version_change,
        migrate_state=migrate_state,
        max_concurrency=max_concurrency,
    )
