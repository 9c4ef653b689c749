import builtins
import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypeVar, overload

from surety._json import get_codec, parse_json
from surety._outcome import (
    FINDING_EVENT_TYPE,
    OUTCOME_EVENT_TYPE,
    TIMER_EVENT_TYPE,
    Finding,
    Outcome,
    Timer,
    parse_finding,
    parse_outcome,
    parse_timer,
)
from surety._protocol import DeliveredEvent
from surety._validation import create_time

T = TypeVar("T")
JSON_CONTENT_TYPE = "application/json"


@dataclass(slots=True)
class Event:
    """An event of a stream, as a processor, the test kit or the client reads it."""

    stream: str
    offset: int
    time: datetime
    """The commit time. For a processor, an emitted event has that of its source."""
    id: str
    source: str
    type: str
    attributes: Mapping[str, str]
    """`subject`, `time`, `dataschema`, and extensions such as `traceparent`."""
    data_content_type: str
    data_bytes: bytes
    """Empty if the event has no data."""

    @property
    def data(self) -> Any:
        """A new copy of the JSON data, or None without any. A number that a float would round is a Decimal."""
        return parse_json(self._get_json())

    @overload
    def parse_data(self, data_type: builtins.type[T]) -> T: ...

    @overload
    def parse_data(self, data_type: object) -> Any: ...

    def parse_data(self, data_type: object) -> Any:
        """Returns the data as pydantic validates it. Raises ValueError if it is invalid, or would be rounded."""
        return get_codec(data_type).decode_value(self._get_json())

    @property
    def source_stream(self) -> str | None:
        """The stream whose processor has sent this event with `send_event`."""
        return self.attributes.get("sourcestream") if self.source == "surety.stream" else None

    @property
    def outcome(self) -> Outcome | None:
        return parse_outcome(self.data) if self.type == OUTCOME_EVENT_TYPE else None

    @property
    def finding(self) -> Finding | None:
        return parse_finding(self.data) if self.type == FINDING_EVENT_TYPE else None

    @property
    def timer(self) -> Timer | None:
        return parse_timer(self.data) if self.type == TIMER_EVENT_TYPE else None

    def _get_json(self) -> bytes:
        if self.data_bytes and not is_json_type(self.data_content_type):
            raise ValueError(f"data: expected JSON, actual {self.data_content_type}. Read data_bytes")
        return self.data_bytes or b"null"


def is_json_type(content_type: str) -> bool:
    return content_type == JSON_CONTENT_TYPE or bool(re.match(r"(?i)[^;]*[/+]json\s*(;|$)", content_type))


def convert_event(stream: str, delivered: DeliveredEvent) -> Event:
    event = delivered.event
    return Event(
        stream,
        delivered.offset,
        create_time(delivered.time_ms),
        event.id,
        event.source,
        event.type,
        dict(event.attributes) if event.attributes else {},
        event.data_content_type or JSON_CONTENT_TYPE,
        event.data,
    )
