"""The process `surety test-kit`, which holds every kit of a thread and serves one request at a time."""

import asyncio
import atexit
import base64
import contextlib
import json
import os
import subprocess
import tempfile
import threading
import weakref
from collections.abc import Awaitable, Callable
from typing import Any

from surety._protocol import Delivery, DeliveryResult

_thread_state = threading.local()


class KitServer:
    """It uses blocking pipes, because a test runner creates an event loop for each test."""

    def __init__(self) -> None:
        home = os.environ.get("SURETY_HOME")
        program = os.path.join(home, "bin", "surety") if home else "surety"
        self._resources = contextlib.ExitStack()
        self._log = self._resources.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
        try:
            self._process = self._resources.enter_context(
                subprocess.Popen([program, "test-kit"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._log)
            )
        except OSError as error:
            self._resources.close()
            raise RuntimeError(f"The test kit cannot run: {error}. Set SURETY_HOME to the distribution") from None
        self.is_usable = True
        self._locks: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = weakref.WeakKeyDictionary()
        atexit.register(self._close)

    async def send_request(
        self, request: dict[str, Any], run_delivery: Callable[[Delivery], Awaitable[DeliveryResult]]
    ) -> Any:
        """Raises ValueError if the request is refused, and AssertionError if an event fails."""
        line = _format_line({name: value for name, value in request.items() if value is not None})
        async with self._locks.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
            if not self.is_usable:
                raise RuntimeError("The test kit has ended, because a call was interrupted. Create a new one")
            try:
                while "delivery" in (message := await asyncio.to_thread(self._exchange_line, line)):
                    result = await run_delivery(Delivery.FromString(base64.b64decode(message["delivery"])))
                    line = _format_line({"result": base64.b64encode(result.SerializeToString()).decode()})
            except BaseException:
                # The next request would get the response to this one.
                self.is_usable = False
                self._process.kill()
                raise
        if "error" in message:
            raise ValueError(message["error"])
        if "failure" in message:
            raise AssertionError(message["failure"])
        return message.get("value")

    def _exchange_line(self, line: bytes) -> Any:
        if self._process.stdin and self._process.stdout:
            with contextlib.suppress(BrokenPipeError):
                self._process.stdin.write(line)
                self._process.stdin.flush()
            if response := self._process.stdout.readline():
                return json.loads(response)
        status = self._process.wait()
        self._log.seek(0)
        log = self._log.read()[-4000:].decode(errors="replace")
        raise RuntimeError(f"The test kit cannot run: it has exited with status {status}: {log}")

    def _close(self) -> None:
        self._process.kill()
        with contextlib.suppress(BrokenPipeError):
            self._resources.close()


def get_server() -> KitServer:
    server: KitServer | None = getattr(_thread_state, "server", None)
    if not server or not server.is_usable:
        server = _thread_state.server = KitServer()
    return server


def _format_line(message: dict[str, Any]) -> bytes:
    return json.dumps(message, ensure_ascii=False).encode() + b"\n"
