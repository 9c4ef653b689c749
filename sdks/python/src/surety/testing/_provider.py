from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal

from surety._json import format_json, parse_json
from surety._validation import convert_duration, create_time, require_integer

# The virtual clock counts nanoseconds in 64 bits.
_MAX_DURATION_MS = 9 * 10**12


@dataclass(frozen=True, kw_only=True)
class _Answer:
    lost: Literal["request", "response"] | None = None
    """The first call times out: its request never arrives, or it is handled and its response is lost."""
    pending: timedelta | None = None
    """The provider accepts the request, and decides after this time. It needs lookups."""


@dataclass(frozen=True)
class Applied(_Answer):
    result: object = field(default_factory=dict)


@dataclass(frozen=True)
class Declined(_Answer):
    message: str
    code: str | None = None


@dataclass(frozen=True)
class Invalid(_Answer):
    message: str
    code: str | None = None


@dataclass(frozen=True)
class NeverAnswered:
    """The effect happens, but every call times out, so its outcome is unknown after 24 hours."""


Reply = Applied | Declined | Invalid | NeverAnswered
_REPLY_KINDS = {Applied: "applied", Declined: "declined", Invalid: "invalid", NeverAnswered: "never_answered"}


@dataclass(frozen=True, kw_only=True)
class Contract:
    """What a provider promises. docs/reference/configuration.md defines each key. An absent one is not promised."""

    key_retention: timedelta | None = None
    lookup_lag: timedelta | None = None
    request_lifetime: timedelta | None = None
    abort: bool | None = None
    enforces_deadline: bool | None = None
    caches_errors: bool | None = None
    prepare: bool | None = None
    repeatable: bool | None = None


@dataclass(frozen=True, kw_only=True)
class Effect:
    """A side effect that a fake provider has applied. `account` and `operation` can be empty."""

    stream: str
    target: str
    account: str
    operation: str
    payload: Any
    idempotency_key: str
    time: datetime


class FakeProvider:
    """An in-memory provider. It applies each obligation at once, unless a test scripts otherwise."""

    def __init__(self, send_request: Callable[..., Awaitable[Any]]) -> None:
        self._send_request = send_request

    async def enqueue_replies(self, *replies: Reply) -> None:
        """Scripts the next obligations that reach this provider: one reply for each, in order."""
        for reply in replies:
            await self._send_request("enqueue_reply", kind=_REPLY_KINDS[type(reply)], **format_fields(reply))

    async def pause(self) -> None:
        """Holds back every call, so that obligations can expire or be superseded."""
        await self._send_request("pause")

    async def resume(self) -> None:
        await self._send_request("resume")

    async def get_effects(self) -> list[Effect]:
        return [
            Effect(
                stream=it["stream"],
                target=it["target"],
                account=it["account"],
                operation=it["operation"],
                payload=parse_json(it["payload_json"]),
                idempotency_key=it["idempotency_key"],
                time=create_time(it["time_ms"]),
            )
            for it in await self._send_request("get_effects")
        ]

    async def get_call_count(self) -> int:
        """Returns the number of sends, resends, lookups and aborts."""
        return int(await self._send_request("get_call_count"))


def convert_virtual_duration(duration: timedelta, name: str) -> int:
    return require_integer(convert_duration(duration, name), f"{name} in ms", 0, _MAX_DURATION_MS)


def format_fields(instance: Contract | Reply) -> dict[str, object]:
    """Returns the parameters that the server expects for the fields of `instance`."""
    parameters: dict[str, object] = {}
    for name, value in vars(instance).items():
        if name == "result":
            parameters["result_json"] = format_json(value).decode()
        elif isinstance(value, timedelta):
            parameters[f"{name}_ms"] = convert_virtual_duration(value, name)
        elif value is not None and name in ("pending", "key_retention", "lookup_lag", "request_lifetime"):
            raise TypeError(f"{name}: expected a timedelta, actual {value!r}")
        elif value is not None:
            parameters[name] = value
    return parameters
