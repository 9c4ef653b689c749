"""Paths in a state value, in the syntax that all SDKs share."""

import re
from collections.abc import Sequence

_NAME = r"(?:[^.\[\]*\\]|\\.)+"
_SEGMENT = re.compile(rf"(\*\*?|{_NAME}|(?=\[))((?:\[\*?\])*)(?:\[({_NAME})\]\Z)?(?:\Z|\.(?=.))", re.DOTALL)


class FieldPath:
    """A declared path. Arrays add no segment."""

    def __init__(self, text: str) -> None:
        self.text = text
        # JSON names with their backslashes, or wildcards.
        self.segments: list[str] = []
        # The name in a final [FIELD].
        self.identity_field: str | None = None
        # The indexes in `segments` of those that `[]` follows. -1 is the value itself.
        self._array_indexes: set[int] = set()
        position = 0
        while position < len(text):
            match = _SEGMENT.match(text, position)
            if not match:
                raise ValueError(f'path: expected JSON names between dots, such as "items[].product", actual {text!r}')
            if match[1]:
                self.segments.append(match[1])
            if match[2]:
                self._array_indexes.add(len(self.segments) - 1)
            if match[3]:
                self.identity_field = _unescape_name(match[3])
            position = match.end()

    def names_elements(self, step_count: int) -> bool:
        """Whether `[]` follows the segment that is `step_count` before the last."""
        return len(self.segments) - 1 - step_count in self._array_indexes

    def matches_names(self, names: Sequence[str], segment_index: int = 0) -> bool:
        """Whether this path selects the member that `names` lead to from the value."""
        if segment_index == len(self.segments):
            return not names
        segment = self.segments[segment_index]
        if segment == "**":
            return any(self.matches_names(names[start:], segment_index + 1) for start in range(len(names) + 1))
        if not names or (segment != "*" and _unescape_name(segment) != names[0]):
            return False
        return self.matches_names(names[1:], segment_index + 1)


def escape_name(name: str) -> str:
    return re.sub(r"[.:\[\]*\\]", r"\\\g<0>", name) or "*"


def _unescape_name(segment: str) -> str:
    return re.sub(r"\\(.)", r"\1", segment, flags=re.DOTALL)
