"""The thread that keeps the connections, so that heartbeats and declines never wait for a handler."""

import asyncio
import concurrent.futures
import contextlib
import faulthandler
import logging
import os
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from surety._endpoints import Endpoints
from surety._host.runner import HostRunner
from surety._protocol import WorkerHello, WorkerMessage
from surety._worker.connections import NodeConnections
from surety._worker.scheduler import Job, Scheduler

# The handlers' event loop reports progress at least this often.
PROGRESS_SECONDS = 0.1
_DRAIN_GRACE_SECONDS = 2
_FINAL_WRITE_SECONDS = 1
_HEALTH_TIMEOUT_SECONDS = 5
# Beyond the event timeout, how long native code may hold the interpreter lock.
_LOCK_GRACE_SECONDS = 30

_logger = logging.getLogger("surety.worker")

T = TypeVar("T")


class Channel(Generic[T]):
    """Passes items to the event loop of another thread, with one wakeup for each batch."""

    def __init__(self, loop: asyncio.AbstractEventLoop, handle_items: Callable[[list[T]], None]) -> None:
        self._loop = loop
        self._handle_items = handle_items
        self._items: deque[T] = deque()
        self._is_scheduled = False

    def put_item(self, item: T) -> None:
        """Drops `item` if the event loop is closed."""
        self._items.append(item)
        if not self._is_scheduled:
            self._is_scheduled = True
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._take_items)

    def _take_items(self) -> None:
        self._is_scheduled = False
        self._handle_items([self._items.popleft() for _ in range(len(self._items))])


class IoThread:
    """Create it on the handlers' event loop, which gets each job through `start_jobs`."""

    def __init__(
        self,
        endpoints: Endpoints,
        hello: WorkerHello,
        runner: HostRunner,
        start_jobs: Callable[[list[Job]], None],
        on_accepted: Callable[[], object],
    ) -> None:
        self._endpoints = endpoints
        self._hello = hello
        self._runner = runner
        self._on_accepted = on_accepted
        self._handler_loop = asyncio.get_running_loop()
        self._handler_thread_id = threading.get_ident()
        self._loop = asyncio.new_event_loop()
        self._scheduler = Scheduler(hello, Channel(self._handler_loop, start_jobs).put_item)
        self._connections: NodeConnections | None = None
        self._commands: Channel[Callable[[NodeConnections], None]] = Channel(self._loop, self._run_commands)
        self.answers: Channel[tuple[Job, WorkerMessage]] = Channel(self._loop, self._send_answers)

    def start_thread(self, health_address: tuple[str, int] | None, owns_process: bool) -> asyncio.Future[None]:
        """Returns a future that completes when the connections are closed."""
        finished: concurrent.futures.Future[None] = concurrent.futures.Future()
        finished.set_running_or_notify_cancel()

        def run_loop() -> None:
            try:
                with asyncio.Runner(loop_factory=lambda: self._loop) as loop_runner:
                    loop_runner.run(self._serve_nodes(health_address, owns_process))
            except BaseException as error:
                finished.set_exception(error)
            else:
                finished.set_result(None)

        threading.Thread(target=run_loop, name="surety-io", daemon=True).start()
        return asyncio.wrap_future(finished)

    def start_draining(self) -> None:
        timeout_seconds = self._runner.event_timeout_seconds + _DRAIN_GRACE_SECONDS
        self._commands.put_item(lambda connections: connections.start_draining(timeout_seconds))

    def close_connections(self) -> None:
        self._commands.put_item(lambda connections: connections.finish_worker())

    async def _serve_nodes(self, health_address: tuple[str, int] | None, owns_process: bool) -> None:
        def notify_accepted() -> None:
            self._handler_loop.call_soon_threadsafe(self._on_accepted)

        connections = self._connections = NodeConnections(
            self._endpoints, self._hello, self._scheduler, notify_accepted
        )
        server = health_address and await asyncio.start_server(self._answer_health_check, *health_address)
        _logger.info("Started %s with %s", self._hello.worker_id, ", ".join(self._runner.processors))
        monitor = asyncio.create_task(self._monitor_handlers(owns_process))
        try:
            await connections.run_connections()
        finally:
            monitor.cancel()
            if server:
                server.close()
            if owns_process:
                faulthandler.cancel_dump_traceback_later()

    def _run_commands(self, commands: list[Callable[[NodeConnections], None]]) -> None:
        for command in commands:
            if self._connections:
                command(self._connections)
            else:
                self._commands.put_item(command)

    def _send_answers(self, answers: list[tuple[Job, WorkerMessage]]) -> None:
        for job, answer in answers:
            self._scheduler.answer_job(job, answer)
        self._scheduler.start_jobs()

    async def _monitor_handlers(self, owns_process: bool) -> None:
        timeout_seconds = self._runner.event_timeout_seconds
        last_progress, stalled_seconds, tick_count = None, 0.0, 0
        while not self._handler_loop.is_closed():
            self._scheduler.decline_expired_jobs()
            self._scheduler.start_jobs()
            progress = (self._runner.progress_count, asyncio.current_task(self._handler_loop))
            # Unlike a clock, these ticks stop while the process is paused.
            stalled_seconds = stalled_seconds + PROGRESS_SECONDS if progress == last_progress else 0
            last_progress = progress
            # Development mode lets a handler stop at a breakpoint.
            if stalled_seconds > timeout_seconds + 2 * PROGRESS_SECONDS and not sys.flags.dev_mode:
                await self._exit_after_stall(progress[1])
            if owns_process and tick_count % 20 == 0 and not sys.flags.dev_mode:
                # Its timer needs no interpreter lock, which an endless regular expression never releases.
                faulthandler.dump_traceback_later(timeout_seconds + _LOCK_GRACE_SECONDS, exit=True)
            tick_count += 1
            await asyncio.sleep(PROGRESS_SECONDS)
        self.close_connections()

    async def _exit_after_stall(self, task: asyncio.Task[object] | None) -> None:
        """Nothing else can stop a loop safely. If its event is unknown, the nodes find it by isolation."""
        frame = sys._current_frames().get(self._handler_thread_id)
        error = (
            "TimeoutError: a handler has blocked the event loop for longer than the event timeout of "
            f"{self._runner.event_timeout_seconds:g} s\n{''.join(traceback.format_stack(frame, limit=8))[-1900:]}"
        )
        run = self._runner.runs.get(task)
        if run and not run.is_abandoned and (job := self._scheduler.find_job(run.delivery)):
            written = asyncio.Event()
            self._scheduler.answer_job(
                job, job.create_answer(run.create_result(error, endangers_worker=True)), written.set
            )
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(written.wait(), _FINAL_WRITE_SECONDS)
        _logger.critical("Exiting after %s", error)
        os._exit(1)

    async def _answer_health_check(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
            request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _HEALTH_TIMEOUT_SECONDS)
            path = request.partition(b" ")[2].partition(b" ")[0].partition(b"?")[0]
            readiness = "200 OK" if self._connections and self._connections.is_ready else "503 Service Unavailable"
            status = {b"/health/live": "200 OK", b"/health/ready": readiness}.get(path, "404 Not Found")
            writer.write(f"HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode())
