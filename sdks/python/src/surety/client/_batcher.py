"""Combines concurrent appends into requests to `/v1/appends`, and repeats them."""

import asyncio
from collections import deque
from dataclasses import dataclass, field
from typing import Any

from surety._json import format_json
from surety.client._errors import RetryState, SuretyError, create_status_error
from surety.client._transport import Request, Transport, read_json

# Further appends wait for one of these requests, and so share the next.
_MAX_RECENT_REQUEST_COUNT = 6
# An older request no longer counts, so that an unavailable partition does not stop the others.
_RECENT_SECONDS = 0.1
_MAX_REQUEST_COUNT = 256
_MAX_STREAM_COUNT = 1000
_MAX_EVENT_COUNT = 2000
_MAX_BODY_BYTES = 512 << 10
# They concern the events themselves, so later ones may be stored.
_CONTENT_STATUSES = (400, 409, 413)


@dataclass(slots=True)
class _Append:
    """One call of `append_batch`."""

    # The events, separated by commas.
    events_json: bytes
    event_count: int
    expected_offset: int | None
    offsets: asyncio.Future[list[int]]
    # A request that it shared was refused, so it gets its own.
    is_alone: bool = False
    retries: RetryState | None = None


@dataclass(slots=True)
class _StreamQueue:
    """A stream's unacknowledged appends. At most one request has any of them, which keeps their order."""

    stream_json: bytes
    appends: deque[_Append] = field(default_factory=deque)
    # The first of `appends` that are in a request, where they are stored whole or not at all.
    sent_appends: list[_Append] = field(default_factory=list)


class AppendBatcher:
    def __init__(self, transport: Transport) -> None:
        self.idle = asyncio.Event()
        self.idle.set()
        self._transport = transport
        self._queues: dict[bytes, _StreamQueue] = {}
        # Those that are neither in flight nor waiting for a retry.
        self._ready_queues: deque[_StreamQueue] = deque()
        self._requests: set[asyncio.Task[None]] = set()
        self._recent_requests: set[asyncio.Task[None]] = set()
        self._is_send_scheduled = False

    def append_events(self, stream: str, events: list[bytes], expected_offset: int | None) -> asyncio.Future[list[int]]:
        """Cancelling the future does not withdraw the events."""
        append = _Append(b",".join(events), len(events), expected_offset, asyncio.get_running_loop().create_future())
        stream_json = format_json(stream)
        if queue := self._queues.get(stream_json):
            queue.appends.append(append)
        else:
            queue = self._queues[stream_json] = _StreamQueue(stream_json, deque([append]))
            self.idle.clear()
            self._release_queue(queue)
        return append.offsets

    def _release_queue(self, queue: _StreamQueue) -> None:
        if queue.appends:
            self._ready_queues.append(queue)
            self._schedule_send()
            return
        del self._queues[queue.stream_json]
        if not self._queues:
            self.idle.set()

    def _schedule_send(self) -> None:
        """Waits for the other appends of this iteration of the event loop."""
        if self._ready_queues and not self._is_send_scheduled:
            self._is_send_scheduled = True
            asyncio.get_running_loop().call_soon(self._start_requests)

    def _start_requests(self) -> None:
        self._is_send_scheduled = False
        while (
            self._ready_queues
            and len(self._recent_requests) < _MAX_RECENT_REQUEST_COUNT
            and len(self._requests) < _MAX_REQUEST_COUNT
        ):
            request = asyncio.create_task(self._send_queues(self._take_queues()))
            self._requests.add(request)
            self._recent_requests.add(request)
            request.add_done_callback(self._requests.discard)
            request.add_done_callback(self._age_request)
            request.get_loop().call_later(_RECENT_SECONDS, self._age_request, request)

    def _age_request(self, request: asyncio.Task[None]) -> None:
        self._recent_requests.discard(request)
        self._schedule_send()

    def _take_queues(self) -> list[_StreamQueue]:
        """Returns the queues of the next request, and sets their `sent_appends`."""
        queues: list[_StreamQueue] = []
        byte_count = event_count = 0
        while self._ready_queues and len(queues) < _MAX_STREAM_COUNT:
            queue = self._ready_queues[0]
            appends = queue.sent_appends = []
            byte_count += len(queue.stream_json)
            for append in queue.appends:
                byte_count += len(append.events_json)
                event_count += append.event_count
                is_full = byte_count > _MAX_BODY_BYTES or event_count > _MAX_EVENT_COUNT
                is_conditional = append.expected_offset is not None
                if ((queues or appends) and (append.is_alone or is_full)) or (appends and is_conditional):
                    break
                appends.append(append)
                if append.is_alone or is_conditional:
                    break
            if not appends:
                break
            queues.append(self._ready_queues.popleft())
            if appends[0].is_alone:
                break
        return queues

    async def _send_queues(self, queues: list[_StreamQueue]) -> None:
        try:
            results = await self._request_results(queues)
        except SuretyError as error:
            for queue in queues:
                self._handle_failure(queue, error, may_be_of_other_stream=len(queues) > 1)
            return
        except Exception as error:  # The callers would otherwise wait forever.
            results = [SuretyError(f"the request has failed: {error!r}", may_have_taken_effect=True)] * len(queues)
        for queue, result in zip(queues, results, strict=True):
            if isinstance(result, SuretyError):
                self._handle_failure(queue, result, may_be_of_other_stream=False)
            else:
                self._handle_success(queue, result)

    async def _request_results(self, queues: list[_StreamQueue]) -> list[list[int] | SuretyError]:
        """Returns the offsets or the failure of each queue."""
        body = b"[%b]" % b",".join(map(_format_entry, queues))
        match await self._transport.attempt_request(Request("/v1/appends", body=body), read_json):
            case {"results": list(results)} if len(results) == len(queues):
                return list(map(_convert_result, results))
        raise create_status_error(200, "results: the response is not that of a node", 0, False)

    def _handle_success(self, queue: _StreamQueue, offsets: list[int]) -> None:
        index = 0
        for append in queue.sent_appends:
            queue.appends.popleft()
            if not append.offsets.cancelled():
                append.offsets.set_result(offsets[index : index + append.event_count])
            index += append.event_count
        self._release_queue(queue)

    def _handle_failure(self, queue: _StreamQueue, error: SuretyError, may_be_of_other_stream: bool) -> None:
        delays = []
        for append in queue.sent_appends:
            append.retries = append.retries or RetryState(self._transport.retry_timeout_seconds)
            delays.append(append.retries.record_failure(error))
        if delays[0] is not None:
            asyncio.get_running_loop().call_later(delays[0], self._release_queue, queue)
            return
        is_content_refused = error.status in _CONTENT_STATUSES and not error.is_retryable
        retries = queue.appends[0].retries
        if (may_be_of_other_stream and not error.is_retryable) or (is_content_refused and len(queue.sent_appends) > 1):
            for append in queue.sent_appends:
                append.is_alone = True
        elif is_content_refused and not (retries and retries.may_have_taken_effect):
            _reject_append(queue.appends.popleft(), error)
        else:
            # Storing the later appends would reverse their order.
            while queue.appends:
                _reject_append(queue.appends.popleft(), error)
        self._release_queue(queue)


def _convert_result(result: dict[str, Any]) -> list[int] | SuretyError:
    if result["status"] == 200:
        return list(result["offsets"])
    return create_status_error(result["status"], result["detail"], result.get("retry_after", 0), True)


def _reject_append(append: _Append, error: SuretyError) -> None:
    if append.offsets.cancelled():
        return
    if append.retries:
        append.offsets.set_exception(append.retries.create_final_error(error))
    else:
        message = f"not sent, because an earlier append to its stream has failed: {error}"
        append.offsets.set_exception(SuretyError(message, error.status, is_retryable=True))


def _format_entry(queue: _StreamQueue) -> bytes:
    expected_offset = queue.sent_appends[0].expected_offset
    condition = b"" if expected_offset is None else b'"expected_offset":%d,' % expected_offset
    events = b",".join(append.events_json for append in queue.sent_appends)
    return b'{"stream":%b,%b"events":[%b]}' % (queue.stream_json, condition, events)
