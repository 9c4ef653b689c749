"""The default executor of the handlers' event loop, which runs `asyncio.to_thread` and `getaddrinfo`."""

import functools
import logging
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

from surety._host.runner import DeliveryRun, current_run

# That of asyncio's own executor.
_MAX_RUNNING_COUNT = min(32, (os.cpu_count() or 1) + 4)
# Nothing ends a thread. Beyond this many, a worker's own process exits, and an application's calls wait.
_MAX_ABANDONED_COUNT = 512

_logger = logging.getLogger("surety.worker")

P = ParamSpec("P")
T = TypeVar("T")


class ThreadPool(ThreadPoolExecutor):
    """A call whose event has timed out no longer counts against the limit of threads."""

    def __init__(self, owns_process: bool) -> None:
        super().__init__(max_workers=_MAX_RUNNING_COUNT, thread_name_prefix="asyncio")
        self._owns_process = owns_process
        self._lock = threading.RLock()
        # By the future of each call's caller. It stays pending, so that a cancellation always reaches it.
        self._queued_calls: dict[Future[Any], Callable[[], object]] = {}
        self._running_calls: set[Future[Any]] = set()
        self._abandoned_calls: set[Future[Any]] = set()

    def submit(self, function: Callable[P, T], /, *arguments: P.args, **keywords: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        future.add_done_callback(functools.partial(self._release_call, current_run.get()))
        with self._lock:
            self._queued_calls[future] = functools.partial(function, *arguments, **keywords)
            self._start_calls()
        return future

    def _start_calls(self) -> None:
        while self._queued_calls and len(self._running_calls) < _MAX_RUNNING_COUNT:
            future = next(iter(self._queued_calls))
            call = self._queued_calls.pop(future)
            self._running_calls.add(future)
            try:
                super().submit(call).add_done_callback(functools.partial(self._finish_call, future))
            except RuntimeError as error:  # After a shutdown, or if no thread can start.
                self._running_calls.discard(future)
                if future.set_running_or_notify_cancel():
                    future.set_exception(error)

    def _finish_call(self, future: Future[Any], finished: Future[Any]) -> None:
        with self._lock:
            self._running_calls.discard(future)
            self._abandoned_calls.discard(future)
            self._start_calls()
        if finished.cancelled():
            future.cancel()
        elif future.set_running_or_notify_cancel():
            if (error := finished.exception()) is not None:
                future.set_exception(error)
            else:
                future.set_result(finished.result())

    def _release_call(self, run: DeliveryRun | None, future: Future[Any]) -> None:
        with self._lock:
            self._queued_calls.pop(future, None)
            if future not in self._running_calls or not (run and run.is_abandoned):
                return
            if len(self._abandoned_calls) < _MAX_ABANDONED_COUNT:
                self._running_calls.remove(future)
                self._abandoned_calls.add(future)
                self._max_workers = max(self._max_workers, _MAX_RUNNING_COUNT + len(self._abandoned_calls))
                self._start_calls()
            elif self._owns_process:
                _logger.critical("Exiting, because %d calls of timed-out events still block", _MAX_ABANDONED_COUNT)
                os._exit(1)
