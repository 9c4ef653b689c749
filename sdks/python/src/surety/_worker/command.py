"""A worker as a whole process, with the command line of `surety worker`."""

import argparse
import asyncio
import contextlib
import gc
import logging
import os
import re
import signal
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from datetime import timedelta
from typing import NoReturn

from surety._processor import Processor
from surety._worker.connections import WorkerRefusedError
from surety._worker.thread_pool import ThreadPool
from surety._worker.worker import Worker

_TIME_UNITS = {
    "ms": timedelta(milliseconds=1),
    "s": timedelta(seconds=1),
    "m": timedelta(minutes=1),
    "h": timedelta(hours=1),
}
_SIZE_UNITS = {"B": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30}
_EXIT_TIMEOUT_SECONDS = 5
# With the default of 700, the queued deliveries are traversed by a collection every few events.
_GC_ALLOCATION_THRESHOLD = 50_000


def run_worker(
    processors: Sequence[Processor],
    arguments: Sequence[str] | None = None,
    *,
    lifespan: Callable[[], contextlib.AbstractAsyncContextManager[object]] = contextlib.nullcontext,
) -> NoReturn:
    """Runs a worker until SIGTERM or SIGINT, drains it, and ends the process.

    Args:
        processors: Each has another id.
        arguments: The options, such as `--nodes`. Default: the command line.
        lifespan: Returns a context that is open on the handlers' event loop while they run, as for a connection pool.
    """
    parser = _create_parser()
    try:
        worker = Worker(processors, **vars(parser.parse_args(arguments)))
    except (ValueError, OSError) as error:
        parser.error(str(error))
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    worker._owns_process = True
    gc.freeze()
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)

    async def run_until_drained() -> None:
        def handle_signal(number: int, _frame: object) -> None:
            # Unlike a callback of the event loop, this also runs while a handler computes.
            if number == signal.SIGINT:
                signal.signal(signal.SIGINT, signal.SIG_DFL)
            worker.start_draining()

        signal.signal(signal.SIGTERM, handle_signal)
        signal.signal(signal.SIGINT, handle_signal)
        _restore_signals_in_children()
        asyncio.get_running_loop().set_default_executor(ThreadPool(owns_process=True))
        async with lifespan():
            await worker.run()

    status = 0
    try:
        asyncio.new_event_loop().run_until_complete(run_until_drained())
    except WorkerRefusedError:
        status = 1
    # A normal exit waits for the thread of a handler that has timed out.
    exit_timer = threading.Timer(_EXIT_TIMEOUT_SECONDS, os._exit, [status])
    exit_timer.daemon = True
    exit_timer.start()
    sys.exit(status)


def _restore_signals_in_children() -> None:
    """A forked child has no worker to drain. Signals are blocked until then, as Python would discard them."""
    forking_thread = threading.local()

    def block_signals() -> None:
        forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGINT])

    def unblock_signals() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, forking_thread.mask)

    def restore_signals() -> None:
        if os.getppid() == process_id:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.default_int_handler)
        unblock_signals()

    process_id = os.getpid()
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(before=block_signals, after_in_parent=unblock_signals, after_in_child=restore_signals)


def _create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(argument_default=argparse.SUPPRESS, allow_abbrev=False)
    add_option = parser.add_argument
    parse_time, parse_size = _create_quantity_parser(_TIME_UNITS), _create_quantity_parser(_SIZE_UNITS)
    add_option("--nodes", required=True, type=lambda text: text.split(","), metavar="URL,...", help="Nodes to dial.")
    add_option("--token-file", required=True, metavar="FILE", help="A token with the scope worker.")
    add_option("--ca-file", metavar="FILE", help="PEM certificates to trust for https. Default: the system's.")
    add_option("--event-timeout", type=parse_time, metavar="TIME", help="Fails a longer event. Default: 30s.")
    add_option("--idle-timeout", type=parse_time, metavar="TIME", help="Evicts an idle host's state. Default: 5m.")
    add_option(
        "--memory-budget",
        dest="memory_budget_bytes",
        type=parse_size,
        metavar="SIZE",
        help="Bounds the cached state of all hosts. Default: 256MiB.",
    )
    add_option("--health-listen", metavar="HOST:PORT", help="Serves /health/live and /health/ready.")
    add_option("--build-id", metavar="TEXT", help="Identifies the code. Default: a hash of the project's source files.")
    return parser


def _create_quantity_parser(units: Mapping[str, int | timedelta]) -> Callable[[str], int | timedelta]:
    def parse_quantity(text: str) -> int | timedelta:
        match = re.fullmatch(r"(\d{1,10})(\D+)", text)
        if not match or match[2] not in units:
            raise argparse.ArgumentTypeError(f"expected an integer and one of {', '.join(units)}, actual {text!r}")
        return int(match[1]) * units[match[2]]

    return parse_quantity
