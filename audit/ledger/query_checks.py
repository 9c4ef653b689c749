"""Checks the views of obligations, the listings and the outcome feed."""
import collections
import math

from ledger.history import History
from recording.record import parse_time


class QueryChecks(History):
    def check_view(self, entry, item):
        known = self.obligations.get(item["obligation_id"])
        self.expect("unknown_obligation", known, item)
        if known and item["state"] == "settled":
            self.expect(
                "changed_outcome",
                known["settled"]
                and all(item[name] == known["settled"].get(name) for name in ("outcome", "cause", "reason")),
                item,
            )
        elif known:
            length = self.lengths[known["stream"]].get_value(entry["t0"])
            self.expect(
                "stale_obligation", not known["settled"] or known["settled"]["offset"] >= length, item, entry["t0"]
            )
            self.expect("no_waiting_reason", item["waiting_reason"] not in (None, "none"), item)
            if item["blocked_by"]:
                head = self.obligations[item["blocked_by"]]
                self.expect(
                    "wrong_blocker",
                    all(head[name] == known[name] for name in ("stream", "provider", "target"))
                    and head["offset"] < known["offset"]
                    and (not head["settled"] or head["settled"]["offset"] >= length),
                    item,
                )

    def check_queries(self):
        for entry in self.list_answers("obligation"):
            self.check_view(entry, entry["item"])
        for entry in self.list_answers("listing"):
            identifiers = {item["obligation_id"] for item in entry["items"]}
            self.expect("repeated_in_listing", len(identifiers) == len(entry["items"]), entry["t0"])
            for item in entry["items"]:
                self.check_view(entry, item)
                self.expect(
                    "listing_filter",
                    {"all": True, "in_doubt": item["in_doubt"]}.get(entry["state"], item["state"] == entry["state"]),
                    entry["state"],
                    item,
                )
            for stream in [entry["stream"]] if entry["stream"] else self.records:
                length = self.lengths[stream].get_value(entry["t0"])
                for item in self.stream_obligations[stream]:
                    settled = item["settled"] or {"offset": math.inf, "time": math.inf}
                    if item["offset"] < length and {
                        "all": True,
                        "settled": settled["offset"] < length,
                        "open": settled["time"] > entry["t1"] + 0.3,
                    }.get(entry["state"]):
                        self.expect(
                            "missing_in_listing",
                            item["obligation_id"] in identifiers,
                            item["obligation_id"],
                            entry["state"],
                            entry["t0"],
                        )
        feeds = collections.defaultdict(list)
        for entry in self.list_answers("feed"):
            feeds[entry["name"]].append(entry)
        for name, entries in feeds.items():
            filters, expected, positions = entries[0]["filters"], collections.defaultdict(list), collections.Counter()
            for item in sorted(
                (item["settled"] for item in self.obligations.values() if item["settled"]),
                key=lambda item: item["offset"],
            ):
                if all(
                    item["stream"].startswith(value) if key == "prefix" else item[key] == value
                    for key, value in filters.items()
                ):
                    expected[item["stream"]].append(item)
            for entry in entries:
                for item in entry["items"]:
                    self.check_view(entry, item)
                    following = expected[item["stream"]][positions[item["stream"]] :][:1]
                    self.expect(
                        "wrong_feed_item",
                        following and following[0]["obligation_id"] == item["obligation_id"],
                        name,
                        item,
                    )
                    positions[item["stream"]] += 1
                if entry["caught_up"]:
                    missing = [
                        items[positions[stream]]["obligation_id"]
                        for stream, items in expected.items()
                        if positions[stream] < len(items)
                        and items[positions[stream]]["offset"] < self.lengths[stream].get_value(entry["t0"])
                    ]
                    self.expect(
                        "caught_up_with_outcomes_left", not missing, name, entry["t0"], len(missing), missing[:2]
                    )
            self.suspect(
                "incomplete_feed", all(positions[stream] == len(items) for stream, items in expected.items()), name
            )
        for entry in self.requests["feed_query"]:
            filters = entry["filters"]
            expected = {
                item["obligation_id"]
                for item in self.obligations.values()
                if (settled := item["settled"])
                and parse_time(filters["since"]) <= settled["time"] < parse_time(filters["until"])
                and item["stream"].startswith(filters["prefix"])
                and filters.get("reason") in (None, settled.get("cause") or settled.get("reason"))
            }
            self.expect(
                "wrong_filter_result",
                sorted(expected) == sorted(entry["items"]) or not self.final["is_settled"],
                filters,
                len(expected),
                len(entry["items"]),
            )
        is_unresolved = {
            name
            for name, item in self.obligations.items()
            if item["settled"]
            and item["settled"].get("reason") == "outcome_unknown"
            and item["view"]
            and not item["view"]["resubmitted_as"]
            and not item["notes"]
        }
        self.expect(
            "wrong_unknown_listing",
            not self.final["is_settled"]
            or is_unresolved <= set(self.final["unknown"])
            and all(self.obligations[name]["notes"] for name in set(self.final["unknown"]) - is_unresolved),
            is_unresolved ^ set(self.final["unknown"]),
        )
