"""Runs processors against a node's own rules, in memory and on a virtual clock."""

from surety.testing._kit import ProcessorFailure, ProcessorTestKit
from surety.testing._provider import Applied, Contract, Declined, Effect, FakeProvider, Invalid, NeverAnswered, Reply

__all__ = [
    "Applied",
    "Contract",
    "Declined",
    "Effect",
    "FakeProvider",
    "Invalid",
    "NeverAnswered",
    "ProcessorFailure",
    "ProcessorTestKit",
    "Reply",
]
