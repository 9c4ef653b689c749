"""Runs deliveries on an event loop, for the worker and the test kit."""

import asyncio
import time
import traceback
import uuid
from collections import Counter
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any

from surety._event import convert_event
from surety._host.context import KeptOutput, MigrationContext, ProcessorContext
from surety._host.loop_contention import LoopContention
from surety._host.state_cache import MAX_UNCACHED_STATE_BYTES, HostState, StateCache, apply_changes
from surety._host.transaction import StateTransaction
from surety._processor import Processor
from surety._protocol import FEATURE_VERSION, DeliveredEvent, Delivery, DeliveryResult, EventOutput, WorkerHello

_MAX_OUTPUT_BYTES = 16 << 20
_MAX_OUTPUT_COUNT = 10_000
_MAX_RUN_SECONDS = 0.05
_MIN_TIMER_SECONDS = 0.01
_MAX_ERROR_LENGTH = 4096
# The most that the tags and lengths of a state change take.
_CHANGE_OVERHEAD_BYTES = 16

ResultCallback = Callable[[DeliveryResult], None]

# The run that the current task, or its parent, belongs to.
current_run: ContextVar["DeliveryRun | None"] = ContextVar("current_run", default=None)


class HostRunner:
    """What the deliveries of all hosts share. The caller runs at most one at a time for each host."""

    def __init__(self, processors: Sequence[Processor], cache: StateCache, event_timeout_seconds: float) -> None:
        self.processors: dict[str, Processor] = {}
        for processor in processors:
            if not isinstance(processor, Processor):
                raise TypeError(f"processors: expected functions with the decorator processor, actual {processor!r}")
            if processor.id in self.processors:
                raise ValueError(f'processors: two have the id "{processor.id}"')
            self.processors[processor.id] = processor
        if not self.processors:
            raise ValueError("processors: expected at least one")
        self.cache = cache
        self.event_timeout_seconds = event_timeout_seconds
        # By processor id and stream, the calls that have timed out and still run.
        self.abandoned_counts: Counter[tuple[str, str]] = Counter()
        # These two let another thread find the delivery that blocks the event loop.
        self.runs: dict[asyncio.Task[Any] | None, DeliveryRun] = {}
        self.progress_count = 0
        self.contention = LoopContention()

    def create_hello(self, get_build_hash: Callable[[Processor], bytes]) -> WorkerHello:
        """`get_build_hash` returns at least 8 bytes that identify a processor's code."""
        hello = WorkerHello(
            protocol_version=1,
            feature_version=FEATURE_VERSION,
            worker_id=str(uuid.uuid4()),
            max_uncached_state_bytes=MAX_UNCACHED_STATE_BYTES,
        )
        for processor in self.processors.values():
            state_change = processor.on_state_version_change
            hello.processors.add(
                id=processor.id,
                version=processor.version,
                state_version=processor.state_version,
                start_position=f"START_POSITION_{processor.start.upper()}",
                event_types=processor.event_types,
                timer_names=processor.timer_names,
                on_state_version_change=state_change and f"STATE_CHANGE_{state_change.upper()}",
            )
            hello.build_ids[processor.id] = int.from_bytes(get_build_hash(processor)[:8]) | 1
            if processor.max_concurrency:
                hello.max_concurrency[processor.id] = processor.max_concurrency
        return hello

    async def run_delivery(self, delivery: Delivery, send_result: ResultCallback) -> None:
        """Calls `send_result` once. It needs a task of its own, which a timeout cancels and leaves behind."""
        processor = self.processors[delivery.processor_id]
        state = self.cache.take_state(delivery, processor.version)
        if state is None:
            send_result(DeliveryResult(partition=delivery.partition, epoch=delivery.epoch, state_needed=True))
            return
        task = asyncio.current_task()
        run = self.runs[task] = DeliveryRun(self, processor, delivery, state, send_result)
        current_run.set(run)
        try:
            await run.process_events()
        finally:
            del self.runs[task]


class DeliveryRun:
    """Processes the events of one delivery, up to the first that fails or up to a limit."""

    def __init__(
        self,
        runner: HostRunner,
        processor: Processor,
        delivery: Delivery,
        state: HostState,
        send_result: ResultCallback,
    ) -> None:
        self.delivery = delivery
        self.is_abandoned = False
        self._runner = runner
        self._processor = processor
        self._state = state
        self._send_result = send_result
        self._context: StateTransaction | None = None
        self._changes: HostState = {}
        self._outputs: list[EventOutput] = []
        self._processed_count = 0
        self._byte_count = 0
        self._item_count = 0
        self._timer: asyncio.TimerHandle

    async def process_events(self) -> None:
        runner, task = self._runner, asyncio.current_task()
        end_time = time.monotonic() + _MAX_RUN_SECONDS
        error: BaseException | None = None
        try:
            for delivered in self.delivery.events:
                runner.progress_count += 1
                self._start_timer(runner.event_timeout_seconds, task)
                try:
                    has_room = await self._process_event(delivered)
                finally:
                    self._timer.cancel()
                if not has_room or time.monotonic() >= end_time:
                    break
        except (KeyboardInterrupt, GeneratorExit):
            raise
        except BaseException as raised:  # A handler's sys.exit or cancellation fails only its event.
            error = raised
        runner.progress_count += 1
        if not self.is_abandoned:
            self._finish_delivery(
                "" if error is None else _describe_error(error), out_of_memory=isinstance(error, MemoryError)
            )
            return
        host = (self._processor.id, self.delivery.stream)
        runner.abandoned_counts[host] -= 1
        if not runner.abandoned_counts[host]:
            del runner.abandoned_counts[host]

    def create_result(self, error: str, *, endangers_worker: bool, out_of_memory: bool = False) -> DeliveryResult:
        """Returns the result of the events that have succeeded so far."""
        result = DeliveryResult(
            partition=self.delivery.partition,
            epoch=self.delivery.epoch,
            processed_count=self._processed_count,
            outputs=self._outputs,
            error=error,
            endangers_worker=endangers_worker,
            out_of_memory=out_of_memory,
        )
        for key, text in self._changes.items():
            result.state_changes.add(key=key, value_json=text)
        return result

    async def _process_event(self, delivered: DeliveredEvent) -> bool:
        """Returns whether the result has room for another event."""
        delivery, processor, state = self.delivery, self._processor, self._state
        changes: HostState = {}
        if self._processed_count == 0 and processor.migrate_state and delivery.HasField("migrate_from_state_version"):
            migration = MigrationContext(state, delivery.stream, delivery.migrate_from_state_version)
            self._context = migration
            await processor.migrate_state(migration)
            if self.is_abandoned:
                return False
            changes = migration._finish_changes()
            # The event runs on a copy, so that its failure discards the migration too.
            state = apply_changes(dict(state), changes)
        kept_output = _select_kept_output(delivery, delivered)
        context = self._context = ProcessorContext(state, processor.timer_names, delivered.offset, kept_output)
        await processor.process(convert_event(delivery.stream, delivered), context)
        if self.is_abandoned:
            return False
        changes |= context._finish_changes()
        output, item_count = context._finish_output()
        self._byte_count += output.ByteSize()
        for key, text in changes.items():
            self._byte_count += len(key.encode()) + len(text) + _CHANGE_OVERHEAD_BYTES
        if self._byte_count > _MAX_OUTPUT_BYTES:
            if self._processed_count > 0:
                return False  # It runs again, as the first event of the next delivery.
            raise ValueError(f"output of one event: the limit is {_MAX_OUTPUT_BYTES} bytes, actual {self._byte_count}")
        apply_changes(self._state, changes)
        self._changes |= changes
        if item_count:
            self._outputs.append(output)
        self._item_count += item_count
        self._processed_count += 1
        return self._item_count < _MAX_OUTPUT_COUNT

    def _start_timer(self, seconds: float, task: asyncio.Task[None] | None) -> None:
        start = (time.monotonic(), self._runner.contention.get_wait_seconds(len(self._runner.runs)))
        self._timer = asyncio.get_running_loop().call_later(seconds, self._check_timeout, seconds, *start, task)

    def _check_timeout(
        self, seconds: float, start_time: float, start_wait_seconds: float, task: asyncio.Task[None] | None
    ) -> None:
        wait_seconds = self._runner.contention.get_wait_seconds(len(self._runner.runs)) - start_wait_seconds
        remaining_seconds = seconds - (time.monotonic() - start_time - wait_seconds)
        if remaining_seconds > _MIN_TIMER_SECONDS:
            self._start_timer(remaining_seconds, task)
        else:
            self._abandon_event(task)

    def _abandon_event(self, task: asyncio.Task[None] | None) -> None:
        host = (self._processor.id, self.delivery.stream)
        self.is_abandoned = True
        self._runner.abandoned_counts[host] += 1
        if task:
            task.cancel()
        error = f"TimeoutError: the event has exceeded its timeout of {self._runner.event_timeout_seconds:g} s"
        self._finish_delivery(error, endangers_worker=self._runner.abandoned_counts[host] > 1)

    def _finish_delivery(self, error: str, *, endangers_worker: bool = False, out_of_memory: bool = False) -> None:
        if self._context:
            self._context._close()
        self._runner.cache.put_state(self.delivery, self._state, self._processed_count)
        self._send_result(self.create_result(error, endangers_worker=endangers_worker, out_of_memory=out_of_memory))


def _select_kept_output(delivery: Delivery, event: DeliveredEvent) -> KeptOutput:
    is_repeated = event.offset < delivery.rebuild_until_offset
    if event.imported:
        return "none" if is_repeated else "timers"
    return "none" if is_repeated and not event.rerun else "all"


def _describe_error(error: BaseException) -> str:
    """The first line of an error is its summary, so the message precedes the traceback."""
    summary = "".join(traceback.format_exception_only(error))[: _MAX_ERROR_LENGTH // 2]
    # The node counts UTF-16 units.
    text = (summary + "".join(traceback.format_exception(error, limit=-12))).encode("utf-16-le", "replace")
    return text[: 2 * _MAX_ERROR_LENGTH].decode("utf-16-le", "ignore")
