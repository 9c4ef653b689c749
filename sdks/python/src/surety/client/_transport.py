import asyncio
import os
import random
import time
import weakref
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, unquote_to_bytes, urlencode

import aiohttp
import google_crc32c
import yarl

from surety._endpoints import Endpoints
from surety._json import parse_envelope, parse_json
from surety.client._errors import RetryState, SuretyError, create_status_error

# A node that has failed is tried last for this long, plus three times as long as its failure took.
_AVOIDANCE_SECONDS = 2

T = TypeVar("T")
BodyReader = Callable[[aiohttp.ClientResponse], Awaitable[T]]


@dataclass
class Request:
    """A POST if it has a body, or else a GET."""

    # Percent-encoded.
    path: str
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | None = None
    # How long a node may be silent on purpose, beyond the request timeout.
    extra_timeout_seconds: float = 0


# A child that finalizes its parent's session removes the sockets from the epoll instance that both share.
_sessions: weakref.WeakSet[aiohttp.ClientSession] = weakref.WeakSet()
_inherited_sessions: list[aiohttp.ClientSession] = []
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=lambda: _inherited_sessions.extend(_sessions))


class Transport:
    """Sends requests to the given nodes in turn. Any node serves any stream."""

    def __init__(self, endpoints: Endpoints, request_timeout_seconds: float, retry_timeout_seconds: float) -> None:
        self.retry_timeout_seconds = retry_timeout_seconds
        self.is_closed = False
        self._request_timeout_seconds = request_timeout_seconds
        self._endpoints = endpoints
        # By URL, until when it is avoided.
        self._avoidance_ends = dict.fromkeys(endpoints.urls, 0.0)
        self._next_index = random.randrange(len(endpoints.urls))
        self._session: aiohttp.ClientSession | None = None
        self._responses: weakref.WeakSet[aiohttp.ClientResponse] = weakref.WeakSet()
        # Those of the first call.
        self._process_id: int | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    @property
    def is_inherited(self) -> bool:
        return self._process_id not in (None, os.getpid())

    def require_owner(self) -> None:
        """Another process would read the responses of this one, and another event loop would get none."""
        if self._loop is None:
            self._process_id, self._loop = os.getpid(), asyncio.get_running_loop()
        if self.is_inherited:
            raise RuntimeError("SuretyClient: was used before a fork. Create one in each process, after the fork")
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("SuretyClient: was used on another event loop. Create one for each loop or asyncio.run")

    async def close(self) -> None:
        """Fails the requests that are in flight."""
        self.is_closed = True
        # Closing the session does not wake the reader of a body.
        for response in list(self._responses):
            response.close()
        if self._session:
            await self._session.close()

    async def request_json(self, request: Request) -> Any:
        return await self.retry_request(request, read_json)

    async def retry_request(self, request: Request, read_body: BodyReader[T]) -> T:
        """Repeats `request` until the retry timeout. `read_body` owns a successful response."""
        retries = RetryState(self.retry_timeout_seconds)
        while True:
            try:
                return await self.attempt_request(request, read_body)
            except SuretyError as error:
                delay_seconds = retries.record_failure(error)
                if delay_seconds is None:
                    raise retries.create_final_error(error) from None
            await asyncio.sleep(delay_seconds)

    async def attempt_request(self, request: Request, read_body: BodyReader[T]) -> T:
        if self.is_closed:
            raise SuretyError("the client is closed")
        self.require_owner()
        start_time = time.monotonic()
        urls = [url for url, end in self._avoidance_ends.items() if end <= start_time] or self._endpoints.urls
        self._next_index += 1
        url, token = urls[self._next_index % len(urls)], self._endpoints.token
        try:
            response = await self._send_request(url, request, token)
            self._responses.add(response)
            if self.is_closed:
                response.close()
            if response.status == 200:
                return await read_body(response)
            failure = await _read_failure(url, response)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            is_unsent = isinstance(error, aiohttp.ClientConnectorError)
            failure = SuretyError(
                f"{url}: {str(error) or repr(error)}", may_have_taken_effect=not is_unsent, is_retryable=True
            )
        if failure.status in (401, 403):
            self._endpoints.reload_token()
            if self._endpoints.token != token:
                return await self.attempt_request(request, read_body)
        if failure.is_retryable:
            now = time.monotonic()
            self._avoidance_ends[url] = now + _AVOIDANCE_SECONDS + 3 * (now - start_time)
        raise failure

    async def _send_request(self, url: str, request: Request, token: str) -> aiohttp.ClientResponse:
        query = urlencode({name: it for name, it in request.query.items() if it is not None}, quote_via=quote)
        target = f"{request.path}?{query}" if query else request.path
        uses_tls = url.startswith("https:")
        headers = {**request.headers, "Authorization": f"Bearer {token}"}
        if request.body is not None:
            headers["Content-Type"] = "application/json"
            if not uses_tls:
                headers["Surety-Checksum"] = f"{google_crc32c.value(unquote_to_bytes(target) + request.body):08x}"
        if not self._session:
            # Each tail holds a connection, so their number has no limit.
            self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
            _sessions.add(self._session)
        timeout_seconds = self._request_timeout_seconds + request.extra_timeout_seconds
        # aiohttp has no timeout for writing the body.
        async with asyncio.timeout(timeout_seconds):
            return await self._session.request(
                "GET" if request.body is None else "POST",
                # Without `encoded`, the stream names "." and ".." would be resolved.
                yarl.URL(url + target, encoded=True),
                headers=headers,
                data=request.body,
                ssl=self._endpoints.tls_context if uses_tls else True,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(sock_read=timeout_seconds),
            )


async def read_json(response: aiohttp.ClientResponse) -> Any:
    return parse_envelope(await response.read())


async def _read_failure(url: str, response: aiohttp.ClientResponse) -> SuretyError:
    body = await response.read()
    is_from_node = response.content_type == "application/problem+json"
    detail = (is_from_node and parse_json(body).get("detail")) or f"{url}: HTTP status {response.status}"
    retry_after = response.headers.get("Retry-After", "")
    return create_status_error(response.status, detail, int(retry_after) if retry_after.isdigit() else 0, is_from_node)
