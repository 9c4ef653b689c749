import asyncio
import functools
import re
from collections.abc import Sequence
from datetime import timedelta

from surety._endpoints import Endpoints, FilePath
from surety._host.runner import HostRunner
from surety._host.state_cache import StateCache
from surety._processor import Processor
from surety._protocol import DeliveryResult
from surety._validation import convert_duration, require_integer
from surety._worker.build_hash import compute_build_hash
from surety._worker.io_thread import PROGRESS_SECONDS, IoThread
from surety._worker.scheduler import Job
from surety._worker.thread_pool import ThreadPool


class Worker:
    """Runs processors on the event loop of an application. As an async context manager, it drains on exit.

    Args:
        processors: Each has another id.
        nodes: URLs such as `https://node-1:7400`. The worker discovers the other nodes.
        token_file: A file whose first line is the token. It is read again for each connection.
        token: In place of `token_file`.
        ca_file: PEM certificates to trust for `https`. Default: the system's.
        event_timeout: Fails an event that takes longer. If the event loop is blocked for as long, the process exits.
        idle_timeout: Evicts the cached state of an idle host.
        memory_budget_bytes: Bounds all cached state.
        health_listen: `HOST:PORT` of the health checks. Default: no port.
        build_id: Identifies the code, as a commit's hash does. Default: a hash of the processors' project.
    """

    def __init__(
        self,
        processors: Sequence[Processor],
        *,
        nodes: Sequence[str],
        token_file: FilePath | None = None,
        token: str | None = None,
        ca_file: FilePath | None = None,
        event_timeout: timedelta = timedelta(seconds=30),
        idle_timeout: timedelta = timedelta(minutes=5),
        memory_budget_bytes: int = 256 << 20,
        health_listen: str | None = None,
        build_id: str | None = None,
    ) -> None:
        cache = StateCache(require_integer(memory_budget_bytes, "memory_budget_bytes", 0, 2**63))
        self._runner = HostRunner(processors, cache, convert_duration(event_timeout, "event_timeout", 1) / 1000)
        self._idle_seconds = convert_duration(idle_timeout, "idle_timeout", 1) / 1000
        self._endpoints = Endpoints(nodes, token_file, token, ca_file)
        self._health_address = None if health_listen is None else _parse_address(health_listen)
        handlers = [it.process for it in self._runner.processors.values()]
        modules = {(it.func if isinstance(it, functools.partial) else it).__module__ for it in handlers}
        build_hash = compute_build_hash(build_id, sorted(modules))
        self._hello = self._runner.create_hello(lambda _: build_hash)
        # Native code can keep the interpreter lock, and so the heartbeats, for as long as its event may take.
        self._hello.max_silence_ms = min(convert_duration(event_timeout, "event_timeout"), 2**31 - 1)
        self._owns_process = False
        self._accepted = asyncio.Event()
        self._is_draining = False
        self._io_thread: IoThread | None = None
        self._run_task: asyncio.Task[None] | None = None
        # The event loop has only weak references to them.
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """Returns after a drain. Raises WorkerRefusedError if the nodes refuse the worker or its token.

        A cancellation closes the connections without a drain, so the running events run again elsewhere.
        """
        if self._io_thread:
            raise RuntimeError("a Worker runs only once")
        loop = asyncio.get_running_loop()
        # An executor that the application has set or used stays.
        if getattr(loop, "_default_executor", True) is None:
            loop.set_default_executor(ThreadPool(self._owns_process))
        io_thread = IoThread(self._endpoints, self._hello, self._runner, self._start_jobs, self._accepted.set)
        self._io_thread = io_thread
        finished = io_thread.start_thread(self._health_address, self._owns_process)
        if self._is_draining:
            io_thread.start_draining()
        try:
            while not finished.done():
                self._runner.progress_count += 1
                self._runner.contention.record_tick(PROGRESS_SECONDS, len(self._runner.runs))
                self._runner.cache.evict_states(self._idle_seconds)
                await asyncio.wait([finished], timeout=PROGRESS_SECONDS)
            finished.result()
        finally:
            io_thread.close_connections()
            await asyncio.wait([finished])
            for task in self._tasks:
                task.cancel()

    def start_draining(self) -> None:
        """Finishes the running events and hands the rest to other workers, after which `run` returns."""
        self._is_draining = True
        if self._io_thread:
            self._io_thread.start_draining()

    async def __aenter__(self) -> "Worker":
        """Returns once a node has accepted the worker. A later refusal is logged, and raised on exit."""
        self._run_task = asyncio.create_task(self.run())
        accepted = asyncio.create_task(self._accepted.wait())
        try:
            await asyncio.wait([self._run_task, accepted], return_when=asyncio.FIRST_COMPLETED)
        except BaseException:
            self._run_task.cancel()
            raise
        finally:
            accepted.cancel()
        if self._run_task.done():
            self._run_task.result()
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.start_draining()
        if self._run_task:
            await self._run_task

    def _start_jobs(self, jobs: list[Job]) -> None:
        for job in jobs:
            task = asyncio.create_task(self._run_job(job))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _run_job(self, job: Job) -> None:
        if job.claim_job():
            await self._runner.run_delivery(job.delivery, functools.partial(self._send_result, job))

    def _send_result(self, job: Job, result: DeliveryResult) -> None:
        if self._io_thread:
            self._io_thread.answers.put_item((job, job.create_answer(result)))


def _parse_address(text: str) -> tuple[str, int]:
    match = re.fullmatch(r"\[?(.+?)\]?:(\d+)", text)
    if not match:
        raise ValueError(f"health_listen: expected HOST:PORT, actual {text!r}")
    return match[1], require_integer(int(match[2]), "health_listen port", 1, 65_535)
