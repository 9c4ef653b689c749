import asyncio
from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote

from surety._endpoints import Endpoints, FilePath
from surety._event import Event
from surety._json import format_json
from surety._state_key import StateKey
from surety._validation import convert_duration, require_choice, require_integer, require_text
from surety.client._batcher import AppendBatcher
from surety.client._errors import SuretyError
from surety.client._records import NewEvent, convert_record, format_event
from surety.client._tail import tail_stream
from surety.client._transport import Request, Transport

_DEFAULT_WAIT = timedelta(seconds=10)
_MAX_WAIT_MS = 60_000
_PAGE_LIMIT = 10_000

T = TypeVar("T")


@dataclass(frozen=True)
class Page:
    events: list[Event]
    next_offset: int
    end_offset: int


@dataclass(frozen=True, kw_only=True)
class WaitResult:
    offsets: list[int]
    status: Literal["processed", "settled", "timed_out", "unavailable", "unknown"]
    """What was waited for, or why the wait has ended first. The events are stored in any case."""
    pending_processors: list[str]
    outcomes: list[dict[str, Any]]
    """With `settled`: the obligations that the events have caused and that have an outcome, as in openapi.json."""
    outcome_count: int
    """It can exceed the length of `outcomes`."""
    open_obligation_count: int


class SuretyClient:
    """Appends and reads events, on one event loop of one process. Share it, so that appends share requests.

    Args:
        nodes: URLs such as `https://node-1:7400`. A failed request is repeated on another.
        token_file: A file whose first line is the token. It is read again after a node has refused the token.
        token: In place of `token_file`.
        ca_file: PEM certificates to trust for `https`. Default: the system's.
        request_timeout: How long one attempt waits for a response, and for each further byte.
        retry_timeout: How long a request is repeated after its first failure.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        *,
        token_file: FilePath | None = None,
        token: str | None = None,
        ca_file: FilePath | None = None,
        request_timeout: timedelta = timedelta(seconds=10),
        retry_timeout: timedelta = timedelta(seconds=60),
    ) -> None:
        self._transport = Transport(
            Endpoints(nodes, token_file, token, ca_file),
            convert_duration(request_timeout, "request_timeout", 1) / 1000,
            convert_duration(retry_timeout, "retry_timeout") / 1000,
        )
        self._batcher = AppendBatcher(self._transport)
        self._is_closing = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def append(self, stream: str, event: NewEvent) -> int:
        """Stores one event, and returns its offset. Appends to one stream are stored in the order of their starts."""
        return (await self._append_events(stream, [format_event(event)], None))[0]

    async def append_batch(
        self, stream: str, events: Sequence[NewEvent], *, expected_offset: int | None = None
    ) -> list[int]:
        """Stores all events or none. With `expected_offset`, the status is 409 if the stream has another length."""
        if expected_offset is not None:
            require_integer(expected_offset, "expected_offset", 0, 2**63 - 1)
        elif not events:
            return []
        return await self._append_events(stream, list(map(format_event, events)), expected_offset)

    async def append_and_wait(
        self,
        stream: str,
        events: Sequence[NewEvent],
        *,
        until: Literal["processed", "settled"],
        timeout: timedelta = _DEFAULT_WAIT,
    ) -> WaitResult:
        """Stores the events, and waits until every processor has passed them, or their obligations have outcomes."""
        timeout_ms = _convert_wait(timeout)
        texts = list(map(format_event, events))
        request = Request(
            f"{_format_stream_path(stream)}/events",
            query={"wait": require_choice(until, "until", ("processed", "settled")), "timeout": f"{timeout_ms}ms"},
            body=b"[%b]" % b",".join(texts),
            extra_timeout_seconds=timeout_ms / 1000,
        )
        # The batcher keeps the order of calls. The request that waits is a repeat, and delays no later append.
        offsets = await self._append_events(stream, texts, None)
        try:
            reply = await self._transport.request_json(request)
        except SuretyError as error:
            if not error.is_retryable:
                message = f"the events are stored, but the wait is refused: {error}"
                raise SuretyError(message, error.status, may_have_taken_effect=True) from None
            reply = {"wait_status": "unavailable"}
        return WaitResult(
            offsets=offsets,
            status=reply["wait_status"],
            pending_processors=reply.get("pending_processors", []),
            outcomes=reply.get("outcomes", []),
            outcome_count=reply.get("outcome_count", 0),
            open_obligation_count=reply.get("open_obligation_count", 0),
        )

    async def read(self, stream: str, *, from_offset: int | None = None, limit: int | None = None) -> Page:
        """Returns one page. A negative `from_offset` counts from the end."""
        request = Request(f"{_format_stream_path(stream)}/events", {"from": from_offset, "limit": limit})
        page = await self._transport.request_json(request)
        return Page([convert_record(stream, it) for it in page["records"]], page["next_offset"], page["end_offset"])

    async def list_events(self, stream: str, *, from_offset: int | None = None) -> AsyncGenerator[Event, None]:
        """Yields the events up to the stream's present end. The status is 409 if a restore removes some meanwhile."""
        page = await self.read(stream, from_offset=from_offset, limit=_PAGE_LIMIT)
        end_offset = page.end_offset
        while True:
            last_identity = [(it.id, it.time) for it in page.events[-1:]]
            for event in page.events:
                yield event
            next_offset = page.next_offset
            if next_offset >= end_offset:
                return
            page = await self.read(stream, from_offset=next_offset, limit=_PAGE_LIMIT)
            # A restore reuses offsets, so the page continues the last one only if that still ends as it did.
            stored = (await self.read(stream, from_offset=next_offset - 1, limit=1)).events if last_identity else []
            if page.end_offset < end_offset or [(it.id, it.time) for it in stored] != last_identity:
                raise SuretyError(f'a restore or forced recovery has removed records of stream "{stream}"', 409)

    def tail(self, stream: str, *, from_offset: int | None = None) -> AsyncGenerator[Event, None]:
        """Yields each event once and in order as it is committed, until the client is closed.

        It raises a SuretyError with the status 409 if a restore has removed the last event that it has yielded.
        """
        return tail_stream(self._transport, stream, f"{_format_stream_path(stream)}/events", from_offset)

    async def get_state(
        self,
        stream: str,
        processor_id: str,
        key: StateKey[T],
        *,
        min_offset: int | None = None,
        timeout: timedelta = _DEFAULT_WAIT,
    ) -> T | None:
        """Returns a value of a processor's committed state.

        With `min_offset`, it waits until the state includes that event. After `timeout`, the status is 412.
        """
        path = f"{_format_stream_path(stream)}/processors/{_encode_segment(processor_id, 'processor_id')}/state"
        request = Request(path, {"key": key.name})
        if min_offset is not None:
            timeout_ms = _convert_wait(timeout)
            request.query = {"key": key.name, "min_offset": min_offset, "timeout": f"{timeout_ms}ms"}
            request.extra_timeout_seconds = timeout_ms / 1000
        state = (await self._transport.request_json(request))["state"]
        return key.decode_value(format_json(state[key.name])) if key.name in state else None

    async def get_obligation(self, obligation_id: str) -> dict[str, Any]:
        """Returns the outcome of an obligation, or the reason why it waits, as openapi.json describes it."""
        request = Request(f"/v1/obligations/{_encode_segment(obligation_id, 'obligation_id')}")
        return dict(await self._transport.request_json(request))

    async def close(self) -> None:
        """Waits for the pending appends, and then ends the tails and closes the connections."""
        self._is_closing = True
        if self._transport.is_inherited:
            return  # The appends and the connections are the parent's.
        try:
            await self._batcher.idle.wait()
        finally:
            await self._transport.close()

    def _append_events(
        self, stream: str, events: list[bytes], expected_offset: int | None
    ) -> asyncio.Future[list[int]]:
        if self._is_closing:
            raise SuretyError("the client is closed")
        if not events:
            raise ValueError("events: expected at least one")
        self._transport.require_owner()
        return self._batcher.append_events(require_text(stream, "stream"), events, expected_offset)


def _convert_wait(timeout: timedelta) -> int:
    return require_integer(convert_duration(timeout, "timeout"), "timeout in ms", 1, _MAX_WAIT_MS)


def _format_stream_path(stream: str) -> str:
    return f"/v1/streams/{_encode_segment(stream, 'stream')}"


def _encode_segment(text: str, name: str) -> str:
    if not require_text(text, name):
        raise ValueError(f"{name}: must not be empty")
    return quote(text, safe="")
