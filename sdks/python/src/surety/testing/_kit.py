import asyncio
import base64
import dataclasses
import functools
import itertools
import math
import os
import weakref
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, Self, TypeVar

from surety._event import Event, convert_event
from surety._host.runner import HostRunner
from surety._host.state_cache import StateCache
from surety._json import format_data, format_json, parse_json
from surety._outcome import Finding, Outcome, SettledObligation, Timer
from surety._processor import Processor
from surety._protocol import DeliveredEvent, Delivery, DeliveryResult
from surety._state_key import StateKey
from surety._validation import convert_duration, convert_time, create_time
from surety.testing._provider import Contract, FakeProvider, convert_virtual_duration, format_fields
from surety.testing._server import get_server

T = TypeVar("T")

_build_hashes: weakref.WeakKeyDictionary[Processor, bytes] = weakref.WeakKeyDictionary()
_kit_ids = itertools.count(1)


@dataclass(frozen=True, kw_only=True)
class ProcessorFailure:
    """An event that a processor has not got past. It is `parked` once the retries are used up."""

    stream: str
    processor_id: str
    event_offset: int
    error: str
    parked: bool


class ProcessorTestKit:
    """Runs processors against a node's own state machine and reconciler. Use it with `async with`.

    Each call returns once everything that needs no passing of time has happened. A failed event raises an
    AssertionError, unless `allow_failures` was called. The first kit starts `$SURETY_HOME/bin/surety test-kit`.

    Args:
        processors: The first deploy. The kit has no providers yet.
        start_time: Of the virtual clock. Default: 2030-01-01T00:00:00Z.
        event_timeout: In real time.
    """

    def __init__(
        self,
        processors: Sequence[Processor],
        *,
        start_time: datetime | None = None,
        event_timeout: timedelta = timedelta(seconds=30),
    ) -> None:
        self._id = next(_kit_ids)
        self._start_time_ms = None if start_time is None else convert_time(start_time, "start_time")[0]
        self._event_timeout_seconds = convert_duration(event_timeout, "event_timeout", 1) / 1000
        self._runner = self._create_runner(processors)
        self._server = get_server()
        # The event loop has only weak references to them.
        self._tasks: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        await self._send_request("create", start_time_ms=self._start_time_ms)
        await self.evict()
        return self

    async def __aexit__(self, *exception: object) -> None:
        if self._server.is_usable:
            await self._send_request("close")

    async def add_provider(self, name: str, contract: Contract | None = None) -> FakeProvider:
        """By default the provider has keys, lookups, aborts and a request lifetime of 6 hours."""
        await self._send_request("add_provider", provider=name, contract=contract and format_fields(contract))
        return FakeProvider(functools.partial(self._send_request, provider=name))

    async def append(self, stream: str, event_type: str, data: object = None, *, event_id: str | None = None) -> int:
        """Appends an event, unless the stream has one with `event_id`, and returns its offset."""
        data_json = "" if data is None else format_data(data).decode()
        return int(await self._send_request("append", stream=stream, id=event_id, type=event_type, data_json=data_json))

    async def import_event(
        self, stream: str, event_type: str, data: object, *, time: datetime, keep_timers: bool = False
    ) -> int:
        """Imports an event of `time`. It builds state, and with `keep_timers` sets the timers that are not due."""
        offset = await self._send_request(
            "import_event",
            stream=stream,
            type=event_type,
            data_json=format_data(data).decode(),
            time_ms=convert_time(time, "time")[0],
            keep_timers=keep_timers,
        )
        return int(offset)

    async def get_time(self) -> datetime:
        return create_time(await self._send_request("get_time"))

    async def advance_time(self, duration: timedelta) -> None:
        """Moves the clock. Timers, expiries and retries happen on the way, each at its own time."""
        await self._send_request("advance_time", duration_ms=convert_virtual_duration(duration, "duration"))

    async def evict(self) -> None:
        """Replaces the worker with one of the same code, which has no cached state."""
        await self.deploy(list(self._runner.processors.values()))

    async def stop_worker(self) -> None:
        """Events wait for the next `deploy` or `evict`."""
        await self._send_request("stop_worker")

    async def deploy(self, processors: Sequence[Processor]) -> None:
        """Replaces the worker. A rollback takes no time here, and each processor object is a build of its own."""
        previous, self._runner = self._runner, self._create_runner(processors)
        hello = self._runner.create_hello(lambda processor: _build_hashes.setdefault(processor, os.urandom(8)))
        try:
            await self._send_request("deploy", hello=base64.b64encode(hello.SerializeToString()).decode())
        except ValueError:
            self._runner = previous  # A refused worker leaves the previous one running.
            raise

    async def get_state(self, stream: str, processor_id: str, key: StateKey[T]) -> T | None:
        """Returns a value of a processor's committed state."""
        state = await self._send_request("get_state", stream=stream, processor_id=processor_id)
        return key.decode_value(state[key.name].encode()) if key.name in state else None

    async def get_events(self, stream: str) -> list[Event]:
        """Returns the whole stream, with emitted events and the runtime's own."""
        events = await self._send_request("get_events", stream=stream)
        return [convert_event(stream, DeliveredEvent.FromString(base64.b64decode(event))) for event in events]

    async def get_outcomes(self, stream: str) -> list[Outcome]:
        return [outcome for event in await self.get_events(stream) if (outcome := event.outcome)]

    async def find_settled_outcomes(self, stream: str, offset: int) -> list[Outcome] | None:
        """Returns the outcomes that the event at `offset` has caused, except through timers, once all are recorded."""
        ids = await self._send_request("find_settled_outcomes", stream=stream, offset=offset)
        return None if ids is None else [it for it in await self.get_outcomes(stream) if it.obligation.id in ids]

    async def get_timers(self, stream: str) -> list[Timer]:
        """Returns the pending timers, in the order of their due times."""
        timers = await self._send_request("get_timers", stream=stream)
        return [
            Timer(
                it["name"],
                create_time(it["due_at_ms"], it["due_at_rounding_ns"]),
                parse_json(it["data_json"] or "null"),
            )
            for it in timers
        ]

    async def get_findings(self, stream: str) -> list[Finding]:
        return [finding for event in await self.get_events(stream) if (finding := event.finding)]

    async def resolve_as_fulfilled(self, obligation: SettledObligation, result: object) -> None:
        """Reports, as an operator would, that an obligation with an unknown outcome took effect."""
        result_json = format_json(result).decode()
        await self._send_request("resolve_as_fulfilled", obligation_id=obligation.id, result_json=result_json)

    async def resolve_as_expired(self, obligation: SettledObligation) -> None:
        """Reports that it never took effect and never will."""
        await self._send_request("resolve_as_expired", obligation_id=obligation.id)

    async def resolve_as_declined(self, obligation: SettledObligation) -> None:
        """Reports that the provider declined it."""
        await self._send_request("resolve_as_declined", obligation_id=obligation.id)

    async def allow_failures(self) -> None:
        """Lets events fail, to be inspected with `get_failures`."""
        await self._send_request("allow_failures")

    async def get_failures(self) -> list[ProcessorFailure]:
        """Returns the events that processors are retrying or are parked at."""
        names = [field.name for field in dataclasses.fields(ProcessorFailure)]
        failures = await self._send_request("get_failures")
        return [ProcessorFailure(**{name: failure[name] for name in names}) for failure in failures]

    async def retry_event(self, failure: ProcessorFailure) -> None:
        """Retries the event at which a processor is parked, as an operator would."""
        await self._send_request("retry_event", **vars(failure))

    async def skip_event(self, failure: ProcessorFailure) -> None:
        await self._send_request("skip_event", **vars(failure))

    async def deliver_timer(self, failure: ProcessorFailure) -> None:
        """Gives the running code the undeclared timer at which it is parked."""
        await self._send_request("deliver_timer", **vars(failure))

    def _create_runner(self, processors: Sequence[Processor]) -> HostRunner:
        return HostRunner(processors, StateCache(math.inf), self._event_timeout_seconds)

    async def _send_request(self, method: str, **parameters: object) -> Any:
        return await self._server.send_request({**parameters, "kit": self._id, "method": method}, self._run_delivery)

    async def _run_delivery(self, delivery: Delivery) -> DeliveryResult:
        results: asyncio.Queue[DeliveryResult] = asyncio.Queue()
        task = asyncio.create_task(self._runner.run_delivery(delivery, results.put_nowait))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return await results.get()
