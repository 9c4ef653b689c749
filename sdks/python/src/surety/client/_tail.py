import asyncio
import contextlib
from collections.abc import AsyncGenerator

import aiohttp

from surety._event import Event
from surety._json import parse_envelope
from surety.client._errors import SuretyError
from surety.client._records import convert_record
from surety.client._transport import Request, Transport

# An idle tail gets a comment this often.
_COMMENT_SECONDS = 5
_RECONNECT_SECONDS = 0.1


async def tail_stream(
    transport: Transport, stream: str, path: str, first_offset: int | None
) -> AsyncGenerator[Event, None]:
    """Yields each record once and in order, across reconnections, until the client is closed."""
    last_event_id: str | None = None
    while not transport.is_closed:
        request = Request(
            path,
            # Unlike "from", Last-Event-ID is refused if a restore has removed that record.
            query={} if last_event_id else {"from": first_offset},
            headers={"Accept": "text/event-stream"} | ({"Last-Event-ID": last_event_id} if last_event_id else {}),
            extra_timeout_seconds=_COMMENT_SECONDS,
        )
        try:
            response = await transport.retry_request(request, _keep_response)
        except SuretyError:
            if transport.is_closed:
                return
            raise
        # A negative offset is relative to the end, which moves before a reconnection.
        first_offset = int(response.headers.get("Surety-First-Offset", first_offset or 0))
        last_event_id = response.headers.get("Surety-Previous-Event", last_event_id)
        with contextlib.closing(response):
            async for fields in _read_messages(response):
                last_event_id = fields[b"id"].decode()
                yield convert_record(stream, parse_envelope(fields[b"data"]))
        await asyncio.sleep(_RECONNECT_SECONDS)


async def _keep_response(response: aiohttp.ClientResponse) -> aiohttp.ClientResponse:
    return response


async def _read_messages(response: aiohttp.ClientResponse) -> AsyncGenerator[dict[bytes, bytes], None]:
    """Yields server-sent events until the connection ends. One counts only after its blank line."""
    partial_line = bytearray()
    fields: dict[bytes, bytes] = {}
    with contextlib.suppress(aiohttp.ClientError, OSError):
        async for chunk in response.content.iter_any():
            *lines, rest = chunk.split(b"\n")
            if lines:
                lines[0] = bytes(partial_line) + lines[0]
                partial_line.clear()
            partial_line += rest
            for line in lines:
                if line:
                    name, _, value = line.partition(b": ")
                    fields[name] = value
                    continue
                if b"data" in fields:
                    yield fields
                fields = {}
