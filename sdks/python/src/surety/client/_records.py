import base64
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from surety._event import JSON_CONTENT_TYPE, Event, is_json_type
from surety._json import format_data, format_json
from surety._validation import require_text

_FIELD_NAMES = frozenset(["id", "type", "source", "data", "data_base64"])


@dataclass(frozen=True, kw_only=True)
class NewEvent:
    """An event to append."""

    id: str
    """Derive it from what happened, such as the invoice's number. Then a repeat is harmless."""
    type: str
    data: object = None
    """JSON values, whatever pydantic serializes, or bytes together with the attribute `datacontenttype`."""
    source: str | None = None
    attributes: Mapping[str, str] = field(default_factory=dict)
    """Other CloudEvents attributes, such as `subject` and `traceparent`."""


def format_event(event: NewEvent) -> bytes:
    if not _FIELD_NAMES.isdisjoint(event.attributes):
        raise ValueError("attributes: must not have id, type, source, data or data_base64")
    fields: dict[str, object] = {**event.attributes}
    fields |= {"id": require_text(event.id, "id"), "type": require_text(event.type, "type")}
    if event.source is not None:
        fields["source"] = event.source
    if isinstance(event.data, bytes | bytearray):
        if "datacontenttype" not in fields:
            raise ValueError("attributes: datacontenttype is required for bytes")
        fields["data_base64"] = base64.b64encode(event.data).decode()
    elif event.data is not None:
        fields["data"] = event.data
    return format_data(fields)


def convert_record(stream: str, record: dict[str, Any]) -> Event:
    fields = record["event"]
    fields.pop("specversion", None)
    content_type = fields.pop("datacontenttype", JSON_CONTENT_TYPE)
    if "data" not in fields:
        data = base64.b64decode(fields.pop("data_base64", ""))
    else:
        data = format_json(fields.pop("data")) if is_json_type(content_type) else fields.pop("data").encode()
    return Event(
        stream=stream,
        offset=record["offset"],
        time=datetime.fromisoformat(record["committed_at"]),
        id=fields.pop("id"),
        source=fields.pop("source", ""),
        type=fields.pop("type"),
        attributes=fields,
        data_content_type=content_type,
        data_bytes=data,
    )
