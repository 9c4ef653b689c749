"""The model of the processor `pool`, which programs/ has in each language.

An event's data is a step with an `id`. A step advances the stream's count and hash, and reports both to the provider
`journal`. It can also have `work` for another provider, and further steps to `emit`, to `send` or for a `timer`.
The outcome of work is reported as a receipt, and that of a sent event as a delivery. So the providers' log has each
stream's whole history, also after a trim, an erasure or a restore.

A `deferred` event reports the state only if it runs after `after_ms`, which usually takes a rerun.
"""
from recording.providers import PROVIDERS as LEDGER_PROVIDERS

WORK_PROVIDERS = {name: settings for name, settings in LEDGER_PROVIDERS.items() if name != "limited"}
PROVIDERS = {
    **WORK_PROVIDERS,
    # An overdue doubt under the policy "wait" lasts for the doubt_timeout.
    "keyed_wait": {**WORK_PROVIDERS["keyed_wait"], "doubt_timeout": "10s"},
    "repeatable": {"contract": {"repeatable": True, "request_lifetime": "3s"}},
    "journal": {"contract": {"key_retention": "24h"}},
}
# The contracts that allow outcome_unknown within a run.
UNPROVABLE_PROVIDERS = ("blind", "keyed_wait", "keyed_short", "repeatable")


def update_hash(value, step_id):
    for byte in step_id.encode():
        value = (value * 31 + byte) % 1_000_000_007
    return value


def list_steps(stream, data, cause="append", parent=None):
    """Yields the step of data and all that it causes, each as its data with its stream, cause and parent's id."""
    yield {**data, "stream": stream, "cause": cause, "parent": parent}
    for name in ("emit", "timer", "send"):
        if name in data:
            yield from list_steps(data["to"] if name == "send" else stream, data[name], name, data["id"])
