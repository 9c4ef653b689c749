import copy
from collections.abc import Sequence
from typing import Any, Generic, Literal, Self, TypeVar, overload

from surety._comparison import Comparison, DifferenceError
from surety._field_path import FieldPath
from surety._json import get_codec
from surety._validation import require_text, require_texts

T = TypeVar("T")


class StateKey(Generic[T]):
    """The name and the type of one value in a processor's state. The type is any that pydantic validates.

    `removed_fields` and `stable_identity` declare what happens to stored fields that the type lacks, as after a
    rollback. The former are dropped, such as `fee` or `items[].note`. The objects of the latter keep them: True is the
    whole value, `address` a nested object, `[number]` or `items[sku]` an object that this field identifies, and
    `items[]` the element at each index of a list that is only edited in place and appended to.
    """

    @overload
    def __init__(
        self,
        name: str,
        value_type: type[T],
        *,
        removed_fields: Sequence[str] = (),
        stable_identity: Literal[True] | Sequence[str] = (),
    ) -> None: ...

    @overload
    def __init__(
        self: "StateKey[Any]",
        name: str,
        value_type: object,
        *,
        removed_fields: Sequence[str] = (),
        stable_identity: Literal[True] | Sequence[str] = (),
    ) -> None: ...

    def __init__(
        self,
        name: str,
        value_type: object,
        *,
        removed_fields: Sequence[str] = (),
        stable_identity: Literal[True] | Sequence[str] = (),
    ) -> None:
        self.name = self.base_name = require_text(name, "name")
        self.codec = get_codec(value_type)
        self.removed_fields = [FieldPath(text) for text in require_texts(removed_fields, "removed_fields")]
        for path in self.removed_fields:
            if not path.segments or path.identity_field is not None:
                raise ValueError(f'removed_fields: expected the path of a field, such as "fee", actual {path.text!r}')
        identities = [""] if stable_identity is True else require_texts(stable_identity, "stable_identity")
        self.stable_identities = [FieldPath(text) for text in identities]

    def for_id(self, entity_id: str | int) -> Self:
        """Returns the key `NAME/ID`, for one value per entity."""
        if not isinstance(entity_id, str) and type(entity_id) is not int:
            raise TypeError(f"entity_id: expected a str or an int, actual {entity_id!r}")
        key = copy.copy(self)
        key.name = self.name + "/" + (entity_id if isinstance(entity_id, str) else str(entity_id))
        return key

    def decode_value(self, text: bytes) -> T:
        try:
            value: T = self.codec.decode_value(text)
        except ValueError as error:
            raise ValueError(f'state "{self.name}": {error}') from None
        return value

    def encode_value(self, value: T) -> bytes:
        """Returns JSON that decodes to a value equal to `value`, or raises ValueError."""
        try:
            text = self.codec.encode_value(value)
            Comparison().compare_values(value, self.codec.decode_value(text))
        except DifferenceError as error:
            raise ValueError(f'state "{self.name}": would not be read back equal: {error}') from None
        except ValueError as error:
            raise ValueError(f'state "{self.name}": cannot be written and read back: {error}') from None
        return text
