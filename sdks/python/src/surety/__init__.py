"""Processors and workers for Surety. `surety.client` has the client, and `surety.testing` the test kit."""

from surety._event import Event
from surety._host.context import NO_EXPIRY, MigrationContext, ProcessorContext
from surety._json import format_json, parse_json
from surety._outcome import (
    FINDING_EVENT_TYPE,
    OUTCOME_EVENT_TYPE,
    TIMER_EVENT_TYPE,
    Expired,
    Failed,
    Finding,
    Fulfilled,
    Outcome,
    SettledObligation,
    Timer,
    Unknown,
)
from surety._processor import Processor, processor
from surety._state_key import StateKey
from surety._worker.command import run_worker
from surety._worker.connections import WorkerRefusedError
from surety._worker.worker import Worker

__all__ = [
    "FINDING_EVENT_TYPE",
    "NO_EXPIRY",
    "OUTCOME_EVENT_TYPE",
    "TIMER_EVENT_TYPE",
    "Event",
    "Expired",
    "Failed",
    "Finding",
    "Fulfilled",
    "MigrationContext",
    "Outcome",
    "Processor",
    "ProcessorContext",
    "SettledObligation",
    "StateKey",
    "Timer",
    "Unknown",
    "Worker",
    "WorkerRefusedError",
    "format_json",
    "parse_json",
    "processor",
    "run_worker",
]
