"""The runtime's own events."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal

OUTCOME_EVENT_TYPE = "surety.obligation.settled"
"""List it in `event_types` to receive the outcomes of a stream, other processors' included."""
FINDING_EVENT_TYPE = "surety.obligation.note"
"""List it in `event_types` to receive findings."""
TIMER_EVENT_TYPE = "surety.timer.fired"


@dataclass(frozen=True, kw_only=True)
class SettledObligation:
    """`tag` and `operation` can be empty. A record of an old release can lack the source event."""

    id: str
    idempotency_key: str
    processor_id: str
    provider: str
    target: str
    tag: str
    operation: str
    source_offset: int | None
    source_event_id: str | None


@dataclass(frozen=True, kw_only=True)
class Fulfilled:
    """The provider observed the effect exactly once."""

    obligation: SettledObligation
    late: bool
    """Whether the obligation was already overdue, cancelled or superseded."""
    abridged_result: Any
    """The short top-level fields of a result that could not be stored whole, or None."""
    _result: Any

    @property
    def result(self) -> Any:
        """The provider's result, or None. Raises ValueError if only `abridged_result` was stored."""
        if self.abridged_result is not None:
            raise ValueError(f"result: that of {self.obligation.id} was not stored whole. Read abridged_result")
        return self._result


@dataclass(frozen=True, kw_only=True)
class Expired:
    """The provider never observed the effect, and never will."""

    obligation: SettledObligation
    cause: Literal["deadline", "cancelled", "superseded"]


@dataclass(frozen=True, kw_only=True)
class Failed:
    """The provider rejected the effect."""

    obligation: SettledObligation
    reason: Literal["declined", "invalid"]
    code: str
    """The provider's code, such as `insufficient_funds`, or empty."""
    message: str


@dataclass(frozen=True, kw_only=True)
class Unknown:
    """The effect took place at most once. Neither repeat it nor compensate."""

    obligation: SettledObligation
    message: str


Outcome = Fulfilled | Expired | Failed | Unknown


@dataclass(frozen=True, kw_only=True)
class Finding:
    """What an operator or the provider established after an outcome was recorded."""

    outcome: Outcome
    is_correction: bool
    """Whether it contradicts an operator. Otherwise the outcome was unknown until now."""
    operator: str | None
    resubmitted_as: str | None
    """The id of the copy, if an operator has resubmitted the obligation. Do not retry it then."""


@dataclass(frozen=True)
class Timer:
    name: str
    due_at: datetime
    data: Any


def parse_outcome(data: dict[str, Any]) -> Outcome:
    obligation = SettledObligation(
        id=data["obligation_id"],
        idempotency_key=data["idempotency_key"],
        processor_id=data["processor"],
        provider=data["provider"],
        target=data["target"],
        tag=data.get("tag") or "",
        operation=data.get("operation") or "",
        source_offset=data.get("source_offset"),
        source_event_id=data.get("source_event_id"),
    )
    message = data.get("message") or ""
    match data["outcome"]:
        case "fulfilled":
            return Fulfilled(
                obligation=obligation,
                late=data.get("late") is True,
                abridged_result=data.get("abridged_result"),
                _result=data.get("result"),
            )
        case "expired":
            return Expired(obligation=obligation, cause=data["cause"])
        case "failed" if data["reason"] == "outcome_unknown":
            return Unknown(obligation=obligation, message=message)
        case "failed":
            return Failed(obligation=obligation, reason=data["reason"], code=data.get("code") or "", message=message)
    raise ValueError(f"outcome: expected fulfilled, expired or failed, actual {data['outcome']}")


def parse_finding(data: dict[str, Any]) -> Finding | None:
    """Returns None for a note that only confirms what was known."""
    if data.get("kind") not in ("resolution", "correction"):
        return None
    return Finding(
        outcome=parse_outcome(data),
        is_correction=data["kind"] == "correction",
        operator=data.get("operator"),
        resubmitted_as=data.get("resubmitted_as"),
    )


def parse_timer(data: dict[str, Any]) -> Timer:
    return Timer(data["name"], datetime.fromisoformat(data["due_at"]), data.get("data"))
