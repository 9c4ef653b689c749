"""Checks of arguments, and conversions of times."""

from collections.abc import Collection
from datetime import UTC, datetime, timedelta

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MILLISECOND = timedelta(milliseconds=1)


def require_text(text: str, name: str) -> str:
    """Refuses None too, which protobuf would read as an absent field."""
    if not isinstance(text, str):
        raise TypeError(f"{name}: expected a str, actual {text!r}")
    return text


def require_integer(value: int, name: str, minimum: int, maximum: int = 2**31 - 1) -> int:
    if type(value) is not int or not minimum <= value <= maximum:
        raise ValueError(f"{name}: expected an int from {minimum} to {maximum}, actual {value!r}")
    return value


def require_choice(value: str, name: str, choices: Collection[str]) -> str:
    if value not in choices:
        raise ValueError(f"{name}: expected one of {', '.join(choices)}, actual {value!r}")
    return value


def require_texts(texts: Collection[str], name: str) -> list[str]:
    """Refuses a str, which would otherwise count as its characters."""
    if isinstance(texts, str):
        raise TypeError(f"{name}: expected a list of str, actual {texts!r}")
    return [require_text(text, name) for text in texts]


def convert_duration(duration: timedelta, name: str, minimum_ms: int = 0) -> int:
    """Returns milliseconds, rounded up."""
    if not isinstance(duration, timedelta) or duration < minimum_ms * _MILLISECOND:
        raise ValueError(f"{name}: expected a timedelta of at least {minimum_ms} ms, actual {duration!r}")
    duration_ms, remainder = divmod(duration, _MILLISECOND)
    return duration_ms + bool(remainder)


def convert_time(time: datetime, name: str) -> tuple[int, int]:
    """Returns epoch milliseconds, rounded up, and the nanoseconds that the rounding has added."""
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise ValueError(f"{name}: expected a datetime with a time zone, actual {time!r}")
    negated_ms, rounding = divmod(_EPOCH - time, _MILLISECOND)
    return -negated_ms, rounding.microseconds * 1000


def create_time(epoch_ms: int, rounding_ns: int = 0) -> datetime:
    """Reverses `convert_time`."""
    return _EPOCH + timedelta(milliseconds=epoch_ms, microseconds=-rounding_ns // 1000)
