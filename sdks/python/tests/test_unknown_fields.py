import dataclasses

import pytest
from pydantic import AliasChoices, BaseModel, ConfigDict, Field, model_validator
from typing_extensions import TypedDict

from surety import MigrationContext, StateKey, format_json, parse_json
from surety._host import value_node
from surety._host.state_cache import apply_changes
from surety._host.transaction import StateTransaction


@dataclasses.dataclass
class Line:
    sku: str
    count: int


class Order(BaseModel):
    number: int
    items: list[Line] = Field(alias="lines")


class Total(BaseModel):
    total: int = Field(validation_alias=AliasChoices("total", "sum"))


FIRST = {"sku": "a", "count": 1, "note": 2**60}
SECOND = {"sku": "b", "count": 2, "note": "second"}
STORED = {"number": 7, "lines": [FIRST, SECOND]}
UNDECLARED = 'the stored field "lines.note" is not in the type'


def run_handler(stored, handler, is_migration=False):
    """Returns the state after `handler`."""
    state = {key: format_json(value) for key, value in stored.items()}
    context = MigrationContext(state, "stream", 1) if is_migration else StateTransaction(state)
    handler(context)
    return {key: parse_json(text) for key, text in apply_changes(state, context._finish_changes()).items()}


def update_order(update, stored=STORED, **declarations):
    key = StateKey("order", Order, **declarations)
    return run_handler({"order": stored}, lambda context: context.set(key, update(context.get(key))))["order"]


def increment_counts(order):
    for line in order.items:
        line.count += 1
    return order


def test_an_unchanged_object_keeps_its_fields_at_any_index_and_a_removed_one_takes_them_along():
    assert update_order(lambda it: Order(number=8, lines=it.items[::-1])) == {"number": 8, "lines": [SECOND, FIRST]}
    assert update_order(lambda it: Order(number=7, lines=it.items[1:])) == {"number": 7, "lines": [SECOND]}


@pytest.mark.parametrize(
    "update", [increment_counts, lambda it: it.model_copy(deep=True), lambda _: Order(number=8, lines=[Line("c", 1)])]
)
def test_an_undeclared_change_fails(update):
    with pytest.raises(ValueError, match=UNDECLARED):
        update_order(update)


def test_only_an_unchanged_value_keeps_its_fields_under_another_key():
    key = StateKey("order", Order)
    state = run_handler({"order": STORED}, lambda context: context.set(key.for_id(7), context.get(key)))
    assert state == {"order": STORED, "order/7": STORED}

    def move_order(context):
        context.set(key.for_id(7), increment_counts(context.get(key)))
        context.remove(key)

    with pytest.raises(ValueError, match=UNDECLARED):
        run_handler({"order": STORED}, move_order)


def test_removed_fields_drops_a_field():
    lines = update_order(increment_counts, removed_fields=["lines[].note"])["lines"]
    assert lines == [{"sku": "a", "count": 2}, {"sku": "b", "count": 3}]


def test_an_identity_carries_fields_only_to_the_same_entity():
    incremented = [FIRST | {"count": 2}, SECOND | {"count": 3}]
    assert update_order(increment_counts, stable_identity=["lines[]"])["lines"] == incremented
    identity = {"stable_identity": ["[number]", "lines[sku]"]}
    reordered = update_order(lambda it: increment_counts(Order(number=7, lines=it.items[::-1])), **identity)
    assert reordered["lines"] == incremented[::-1]
    successor = {"number": 8, "lines": [{"sku": "c", "count": 1}]}
    assert update_order(lambda _: Order(**successor), STORED | {"paid": True}, **identity) == successor
    with pytest.raises(ValueError, match="moves it to another entity"):
        update_order(lambda _: Order(number=8, lines=[Line("a", 1)]), **identity)
    with pytest.raises(ValueError, match=UNDECLARED):
        update_order(increment_counts, {"number": 7, "lines": [FIRST, FIRST]}, **identity)


@pytest.mark.parametrize(("path", "expected"), [("*[@key]", {"sku": "a"}), ("*[sku]", FIRST)])
def test_a_map_key_or_a_field_identifies_the_values_of_a_map(path, expected):
    key = StateKey("lines", dict[str, Line], stable_identity=[path])
    state = run_handler({"lines": {"x": FIRST}}, lambda context: context.set(key, {"y": Line("a", 5)}))
    assert state == {"lines": {"y": expected | {"count": 5}}}


def test_an_identity_inside_an_array_element_without_one_declares_nothing():
    key = StateKey("orders", list[Order], stable_identity=["lines[sku]"])
    with pytest.raises(ValueError, match=UNDECLARED):
        run_handler({"orders": [STORED]}, lambda it: it.set(key, list(map(increment_counts, it.get(key)))))


def test_a_value_of_another_format_is_replaced_only_by_a_migration_that_has_read_it_or_after_remove():
    key, stored = StateKey("line", Total), {"line": {"sku": "a", "count": 3}}

    def convert_line(context):
        context.set(key, Total(total=context.get(StateKey("line", Line)).count))

    def replace_line(context):
        context.remove(key)
        context.set(key, Total(total=0))

    assert run_handler(stored, convert_line, is_migration=True) == {"line": {"total": 3}}
    with pytest.raises(ValueError, match='stored field "note"'):
        run_handler({"line": FIRST}, convert_line, is_migration=True)
    with pytest.raises(ValueError, match="does not match the type"):
        run_handler(stored, convert_line)
    assert run_handler(stored, replace_line) == {"line": {"total": 0}}


def test_a_renamed_field_is_declared_as_removed():
    key = StateKey("total", Total, removed_fields=["sum"])
    state = run_handler({"total": {"sum": 1}}, lambda it: it.set(key, Total(total=it.get(key).total + 1)))
    assert state == {"total": {"total": 2}}


class Aliased(BaseModel):
    model_config = ConfigDict(validate_by_name=True)
    total: int = Field(validation_alias="sum")


class Converted(BaseModel):
    total: int

    @model_validator(mode="before")
    @classmethod
    def convert_sum(cls, fields):
        return {"total": fields["sum"]} | fields if "sum" in fields else fields


@pytest.mark.parametrize("value_type", [Aliased, Total])
@pytest.mark.parametrize("stored", [{"sum": 100, "x": 1}, {"sum": 100, "total": 0, "x": 1}])
def test_an_alias_is_no_unknown_field(value_type, stored):
    key = StateKey("total", value_type, stable_identity=True)
    assert run_handler({"total": stored}, lambda it: it.set(key, value_type(total=5))) == {
        "total": {"total": 5, "x": 1}
    }


def test_a_field_that_a_validator_renames_is_not_kept():
    key = StateKey("total", Converted, stable_identity=True)
    with pytest.raises(ValueError, match=r'field "sum".*a validator reads it'):
        run_handler({"total": {"x": 1, "sum": 100, "y": 2}}, lambda it: it.set(key, Converted(total=0)))


def test_a_mutated_element_of_a_stable_list_keeps_its_own_fields_at_another_index():
    def remove_head(order):
        del order.items[0]
        return increment_counts(order)

    assert update_order(remove_head, stable_identity=["lines"])["lines"] == [SECOND | {"count": 3}]


def test_a_typed_dict_has_fields():
    key = StateKey("line", TypedDict("Line", {"sku": str}))
    with pytest.raises(ValueError, match='field "count"'):
        run_handler({"line": FIRST}, lambda it: it.set(key, {"sku": "b"}))


def test_a_mutated_object_that_moves_to_another_entity_is_refused():
    with pytest.raises(ValueError, match=UNDECLARED):
        update_order(lambda it: Order(number=8, lines=increment_counts(it).items), stable_identity=["[number]"])


def test_a_set_in_an_element_is_compared_in_linear_time(monkeypatch):
    calls, normalize_spelling = [], value_node._normalize_spelling
    monkeypatch.setattr(value_node, "_normalize_spelling", lambda it: calls.append(it) or normalize_spelling(it))
    key = StateKey("accounts", list[dict[str, set[str]]])
    run_handler({"accounts": [{"ids": list(map(str, range(500)))}]}, lambda it: it.get(key))
    assert len(calls) <= 10 * 500
