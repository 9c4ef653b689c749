"""The test kit's operations, and through it the calls of handlers."""

import asyncio
import dataclasses
import sys
from datetime import UTC, datetime, timedelta

import pytest

from surety import NO_EXPIRY, Fulfilled, Processor, StateKey, Timer, Unknown, processor
from surety._validation import convert_duration, convert_time
from surety.testing import Contract, NeverAnswered, ProcessorTestKit

COUNT = StateKey("count", int)
START_TIME = datetime(2031, 1, 1, tzinfo=UTC)


def create_processor(handler):
    return Processor(id="test", start="earliest", timer_names=["reminder"], process=handler)


async def test_an_operator_resolves_an_unknown_outcome():
    async def charge(event, context):
        context.record_obligation(
            provider="mail", target="a", payload=1, operation="send", ttl=NO_EXPIRY, overdue_policy="wait"
        )

    async with ProcessorTestKit([create_processor(charge)]) as kit:
        provider = await kit.add_provider("mail", Contract(key_retention=timedelta(hours=1)))
        await provider.enqueue_replies(NeverAnswered())
        await provider.pause()
        offset = await kit.append("stream", "requested")
        assert (await provider.get_call_count(), await kit.find_settled_outcomes("stream", offset)) == (0, None)
        await provider.resume()
        await kit.advance_time(timedelta(days=2))
        (outcome,) = await kit.find_settled_outcomes("stream", offset)
        assert isinstance(outcome, Unknown)
        assert [(effect.operation, effect.payload) for effect in await provider.get_effects()] == [("send", 1)]
        await kit.resolve_as_fulfilled(outcome.obligation, {"id": 2**64})
        (finding,) = await kit.get_findings("stream")
        assert isinstance(finding.outcome, Fulfilled)
        assert finding.outcome.result == {"id": 2**64}


async def test_an_import_keeps_a_timer_that_is_not_due():
    async def remind(event, context):
        assert context.is_rebuilding
        context.set_timer("reminder", START_TIME + timedelta(milliseconds=1))

    async with ProcessorTestKit([create_processor(remind)], start_time=START_TIME) as kit:
        await kit.import_event("stream", "created", {}, time=START_TIME - timedelta(days=1), keep_timers=True)
        assert await kit.get_time() == START_TIME
        assert await kit.get_timers("stream") == [Timer("reminder", START_TIME + timedelta(milliseconds=1), None)]


async def test_a_listed_timer_keeps_its_microseconds():
    due_at = START_TIME + timedelta(microseconds=1500)

    async def remind(event, context):
        context.set_timer("reminder", due_at)

    async with ProcessorTestKit([create_processor(remind)], start_time=START_TIME) as kit:
        await kit.append("stream", "created")
        assert await kit.get_timers("stream") == [Timer("reminder", due_at, None)]


async def raise_cancellation(context):
    raise asyncio.CancelledError


async def exit_process(context):
    sys.exit("stop")


async def raise_long_error(context):
    raise ValueError("\ud800" + "😀" * 10_000)


async def set_naive_timer(context):
    context.set_timer("reminder", datetime(2031, 1, 1))


async def set_undeclared_timer(context):
    context.set_timer("other", START_TIME)


@pytest.mark.parametrize(
    ("fail", "expected"),
    [
        (raise_cancellation, "CancelledError"),
        (exit_process, "SystemExit: stop"),
        (raise_long_error, "ValueError: ?😀"),
        (set_naive_timer, "due_at: expected a datetime with a time zone"),
        (set_undeclared_timer, "name: expected one of timer_names"),
    ],
)
async def test_a_failed_event_leaves_nothing_and_can_be_skipped(fail, expected):
    async def count_event(event, context):
        context.set(COUNT, context.get(COUNT, 0) + 1)
        if event.type == "bad":
            await fail(context)

    async with ProcessorTestKit([create_processor(count_event)]) as kit:
        with pytest.raises(AssertionError):
            await kit.append("stream", "bad")
        await kit.allow_failures()
        await kit.append("stream", "good")
        await kit.advance_time(timedelta(minutes=1))
        (failure,) = await kit.get_failures()
        assert expected in failure.error.partition("\n")[0]
        await kit.skip_event(failure)
        assert await kit.get_state("stream", "test", COUNT) == 1


async def test_a_timeout_cancels_the_handler_and_closes_its_context():
    errors = asyncio.Queue()

    async def hang(event, context):
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            with pytest.raises(RuntimeError) as error:
                context.set(COUNT, 1)
            errors.put_nowait(str(error.value))

    async with ProcessorTestKit([create_processor(hang)], event_timeout=timedelta(milliseconds=10)) as kit:
        with pytest.raises(AssertionError, match="exceeded its timeout"):
            await kit.append("stream", "hang")
        assert "used after its event ended" in await errors.get()
        assert await kit.get_state("stream", "test", COUNT) is None


async def test_a_refused_deploy_leaves_the_previous_worker_running():
    async def count_event(event, context):
        context.set(COUNT, 1)

    async with ProcessorTestKit([create_processor(count_event)]) as kit:
        with pytest.raises(ValueError):
            await kit.deploy([dataclasses.replace(create_processor(count_event), version=2, state_version=2)])
        await kit.append("stream", "counted")
        assert await kit.get_state("stream", "test", COUNT) == 1


def test_times_and_durations_are_rounded_up():
    assert convert_time(datetime(1970, 1, 1, microsecond=1001, tzinfo=UTC), "due_at") == (2, 999_000)
    assert convert_duration(timedelta(microseconds=1001), "ttl") == 2


def test_an_invalid_declaration_names_its_remedy():
    with pytest.raises(TypeError, match=r"asyncio\.to_thread"):
        create_processor(lambda event, context: None)
    with pytest.raises(TypeError, match="event_types: expected a list"):
        processor(id="test", start="latest", event_types="invoice.*")(exit_process)
    with pytest.raises(ValueError, match="require each other"):
        processor(id="test", start="latest", on_state_version_change="migrate")(exit_process)
