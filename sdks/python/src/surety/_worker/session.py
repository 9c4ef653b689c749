"""One connection to a node."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from urllib.parse import urlsplit

from google.protobuf.message import DecodeError

from surety._endpoints import Endpoints
from surety._protocol import NodeMessage, WorkerMessage
from surety._worker.frames import FrameReader, encode_frame

_HEARTBEAT_SECONDS = 0.2
_SILENCE_SECONDS = 3
_WRITE_POLL_SECONDS = 0.002
_FULL_MESSAGE_BYTES = 1 << 20

Callback = Callable[[], object]


class NodeSession:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.is_accepted = False
        self._reader = reader
        self._writer = writer
        # After start_tls, the writer has another transport on top of this one.
        self._socket_transport = writer.transport
        self._loop = asyncio.get_running_loop()
        self._has_checksums = True
        self._queued_message = bytearray()
        self._unanswered_count = 0
        self._silent_seconds = 0.0
        self._close_reason = "the node has closed it"
        self._is_drained = False
        self._is_output_closed = False

    @property
    def is_open(self) -> bool:
        return not self._socket_transport.is_closing()

    async def request_upgrade(self, url: str, endpoints: Endpoints) -> tuple[int, dict[str, str]]:
        """Returns the status of the response, and its headers by lower-case name."""
        parts = urlsplit(url)
        if parts.scheme == "https":
            await self._writer.start_tls(endpoints.tls_context, server_hostname=parts.hostname)
            self._has_checksums = False  # TLS detects damaged bytes by itself.
        self._writer.write(
            f"GET {parts.path}/v1/worker HTTP/1.1\r\nHost: {parts.netloc}\r\n"
            f"Authorization: Bearer {endpoints.token}\r\nConnection: Upgrade\r\nUpgrade: surety-worker\r\n\r\n".encode()
        )
        status_line, *lines = (await self._reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
        return int(status_line.partition(" ")[2][:3]), headers

    async def receive_messages(self, handle_message: Callable[[NodeMessage], None]) -> str:
        """Sends heartbeats too. Returns the reason when the connection has ended."""
        frames = FrameReader()
        self._loop.call_later(_HEARTBEAT_SECONDS, self._send_heartbeat)
        try:
            while chunk := await self._reader.read(_FULL_MESSAGE_BYTES):
                self._silent_seconds = 0
                for message in map(NodeMessage.FromString, frames.add_chunk(chunk)):
                    self._unanswered_count += len(message.deliveries)
                    self._is_drained |= message.drained
                    handle_message(message)
                    if message.drained:
                        self._flush_message()
        except (OSError, DecodeError) as error:
            return str(error) or repr(error)
        return self._close_reason

    def send_message(self, message: WorkerMessage, on_written: Callback | None = None) -> None:
        """`on_written` runs once the message has left the process, or the connection has ended."""
        self._queued_message += message.SerializeToString()
        self._flush_message()
        if on_written:
            self._loop.call_soon(self._call_when_written, on_written)

    def send_result(self, message: WorkerMessage, on_written: Callback | None = None) -> None:
        """The results of one iteration of the event loop share a message."""
        self._unanswered_count -= 1
        if on_written:
            self.send_message(message, on_written)
            return
        if not self._queued_message:
            self._loop.call_soon(self._flush_message)
        self._queued_message += message.SerializeToString()
        if len(self._queued_message) >= _FULL_MESSAGE_BYTES:
            self._flush_message()

    def close(self) -> None:
        self._socket_transport.abort()

    def _send_heartbeat(self) -> None:
        # Unlike a clock, these ticks stop while the process is paused.
        self._silent_seconds += _HEARTBEAT_SECONDS
        if self._silent_seconds > _SILENCE_SECONDS:
            self._close_reason = f"no byte has arrived for {_SILENCE_SECONDS} s"
            self.close()
        if self.is_open:
            self._flush_message()
            self._loop.call_later(_HEARTBEAT_SECONDS, self._send_heartbeat)

    def _flush_message(self) -> None:
        """An empty message is a heartbeat."""
        message = bytes(self._queued_message)
        self._queued_message.clear()
        if not self.is_open or self._is_output_closed:
            return
        self._writer.write(encode_frame(message, self._has_checksums))
        if self._is_drained and self._unanswered_count == 0:
            self._is_output_closed = True
            self._call_when_written(self._shut_down_output)

    def _shut_down_output(self) -> None:
        """The TLS transport of asyncio has no write_eof."""
        if self.is_open:
            with contextlib.suppress(OSError):
                self._socket_transport.get_extra_info("socket").shutdown(socket.SHUT_WR)

    def _call_when_written(self, callback: Callback) -> None:
        # `drain` does not wait for the buffer below TLS.
        transports = (self._socket_transport, self._writer.transport)
        if self.is_open and any(transport.get_write_buffer_size() for transport in transports):
            self._loop.call_later(_WRITE_POLL_SECONDS, self._call_when_written, callback)
        else:
            callback()
