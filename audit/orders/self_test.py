"""Mutations of an orders record that the checker must report."""
from recording.record import SETTLED, find_entry


def find_effect(provider_entries, step):
    return find_entry(provider_entries, state="applied", body=lambda body: body and body["payload"]["step"] == step)


def repeat_charge(requests, provider_entries, final):
    provider_entries.append(find_effect(provider_entries, "charge"))


def remove_charge(requests, provider_entries, final):
    provider_entries.remove(find_effect(provider_entries, "charge"))


def predate_shipment(requests, provider_entries, final):
    find_effect(provider_entries, "ship")["time"] = 0


def remove_outcome(requests, provider_entries, final):
    events = final["streams"]["project-0"]["events"]
    events.remove(find_entry(events, type=SETTLED))


def rename_event(requests, provider_entries, final):
    find_entry(final["streams"]["project-0"]["events"], type="order.placed")["id"] = "other"


def add_unpaid_order(requests, provider_entries, final):
    stream = final["streams"]["project-0"]
    stream["heads"]["shop-0"]["unpaid"].append(find_entry(stream["events"], type="order.placed")["data"]["order"])


def list_cases():
    return [
        (name, mutate.__name__, True, mutate)
        for name, mutate in (
            ("repeated_effect", repeat_charge),
            ("wrong_outcome", remove_charge),
            ("order_never_paid", remove_charge),
            ("reordered_effect", predate_shipment),
            ("outcome_count", remove_outcome),
            ("lost_or_repeated_event", rename_event),
            ("order_paid_twice", add_unpaid_order),
        )
    ]
